# The console showed more than its evidence

A model tester found these in Chromium, on 14 nodes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| "Quorum present" for a partition whose voters had lost their data, and "repairing" on the map | The page used only `has_quorum`, which means that voters answer | It shows the verdict of `partition show` and each voter's state. The map marks lost quorums. | `TestBrowserShowsAPartitionWithoutAQuorum`, `TestReportNamesThePartitionsThatHaveLostTheirQuorum` |
| "10 of 12" while another version had one replica | `locate` chose the kind that lacked more copies | It chooses the incomplete kind with the lower margin | `TestLocationCountsTheIncompleteKindWithTheLowerMargin` |
| A cold-class key had "12 of 12 replicas", incomplete extents and no cold partition | The page predated storage classes | It uses those fields | `TestBrowserLocatesAColdClassKeyOfAHotBucket` |
| A critical verdict became "attention" after a restart of the controllers | An unconfirmed catalog hides all other findings | That finding is always critical | `TestUnconfirmedCatalogDoesNotImproveTheHealth` |
| The log omitted the entries of a bucket that was created again | It searched only the newest bucket of the name | It searches the newest 8, and counts the others | `TestRemovalQuerySelectsEveryBucketOfItsName` |
| The log hid silent nodes and its limit, and had a wrong or old date | | It states them, and uses the controllers' time | `TestBrowserStatesWhatTheRemovalLogOmits` |
| A revoked node stayed "silent" among the daemons | It never reports its drain | The list omits it | `TestRevokedNodeNeedsNoDaemon` |
| A node whose drain was aborted had no affected partition | Only joint partitions were marked | Those that list a draining device are too | `TestPartitionOfADrainingDeviceIsAffectedBeforeItMoves` |
| An observer got 503 for `locate` and a pause | Refusals looked like silence | Both answer 403 and say "read-only" | The page's text only: `TestBrowserStatesWhatTheRemovalLogOmits` |

A failed `locate` now has a time and keeps the spaces of its key. The controllers do not count finished moves, so the rebalance panel says from when it counts.

**Cost.** `status` is critical for some seconds after a restart of most controllers. A filter of the log makes each node read it up to 8 times.
