# Review of the code against the design

A model that wrote none of the code read it for schedules that lose or revive data, apply a write twice or late, remove a needed
copy, or block a partition for good, including preemption between two statements. This is one reading, not a proof: it missed the
read across a recovery that the simulation found on the same day (read rule 4 in [bugs-found.md](bugs-found.md)).

**Read:** all of `register`; the removal path of `fence`; the machine, references and removals of `object`; the write rule, surveys and
removal ordering of `blob`; move and drain reports; the listing's feed streams and commits; the controller's incarnations, permits and restricting changes.
**Not read:** listing splits, `fence/scans.go`, the controller's scheduler and restore, S3 parsing, and most of `storage` and `rpc`.

## Findings

Three bugs are fixed; [bugs-found.md](bugs-found.md) has their tests. No data race was found.

| Bug | Choice |
|---|---|
| A coordinator applied a write under an older bucket configuration than its gateway's. | The request names the bucket's revision. Requiring the gateway's whole revision would refuse writes after every unrelated change, and for as long as the controllers are down if only a standalone gateway has it. |
| An Install of more than 64 MiB failed at every attempt. | Each page is stored as copies of chosen records, which the protocol already allows. A larger batch would hold several copies of the partition in memory. Storing them below the floor of a replica that is not complete is new: read rules 1 and 2 ignore them until the switch. The simulation runs this path in every Install; the protocol model does not have it. |
| A device without records was drained without a checkpoint. | Every partition in which it holds a record or a copy needs one. |

Two more were fixed after the review:

| Bug | Choice |
|---|---|
| A write that started after a restricting change had returned could take effect under the old catalog, if gateway and coordinator both lacked the change. Voters refused it, but the next ballot completed the coordinator's own copy. | The record stores its revision. A stale proposal is superseded when a quorum without it proves that it was not chosen. |
| The switch of an Install dropped all void records in one batch, which failed above about 200,000. | A large switch first raises the floor and clears `complete_through`, and then proceeds in batches. A small one stays atomic, because a raised floor makes reads depend on a replica that has the checkpoint. |

The first fix left the write in effect if a voter was unreachable, and a failed precondition unchecked. [catalog-lease.md](../access/catalog-lease.md) closes both.

This remains open:

| Finding | Condition | Possible fix |
|---|---|---|
| A key cannot be written if a new coordinator must propose its record again and every copy of its inline blob is lost. | Three lost copies, which is beyond the fault model. | An administrator's order. |

## Accepted departures

| Departure | Why it is safe |
|---|---|
| An unknown outcome ends the ballot. | The ballot ends before the key's lock is released and before the round finishes, so neither an update nor a chosen mark can see the proposal as settled. |
| Acknowledged writes leave the history. | They are acknowledged only after a definite reply, whose record supersedes every attempt under a lower ballot. This relies on the transport never repeating a request. |
| Concurrent reads share a probe. | A group closes under the mutex before its read starts, and its members have the same `Access`. |
| A resolved read does not confirm the ballot. | It returns a chosen record at or above the highest that the reader's own quorum showed. |
| An Install reads several snapshots. | Each page checks that the source's checkpoint is unchanged. |
| Recovery copies only what no quorum holds. | Only together with read rule 4. |
| No quarantine of records, and no digest tree. | A corrupt index takes the device offline, which is stricter. A weekly pass compares the records ([repair.md](../../docs/repair.md)). |
| Only the controller detects an old disk. | An undetected rollback still recovers from a quorum without that device, unless all voters restart together. |

## Two replaced tests

**`TestHealthyClusterListsEveryAcknowledgedWrite`** is strict enough. P5 promises convergence within 60 s, and the design adds that a healthy
cluster lists every acknowledged write, which it checks. The first version also required writes that only a GET had seen, which nothing promises.
A write waits at most 5 s for its shard, so the test can fail on a stalled machine.

**`TestBinary/copies`** is strict enough for `locate` and `verify`: it requires fragment i, verified, on each of the 12 primaries, and the reports
for one and for five missing nodes. It tolerates further copies, which a hedged put may leave and no promise forbids. It waits for repair
first, so it is no evidence for P1; `TestAcknowledgedUploadsSurviveTwoLosses` is. Its earlier version was never committed, so only this one was judged.

## Second review: 19e5352 to 8c017e5

Another model that wrote none of the code read every change to the servers in that range, and the whole listing index. It also followed a PUT,
a GET and a garbage removal through the functions that changed and their callers. **Not read:** `bench`, `benchmarks/`, and most new tests.

It found four bugs, which are fixed ([bugs-found.md](bugs-found.md)), and a copy in an uncommitted merge that skipped the validation of its keys.
It found no schedule that loses an acknowledged object. It missed the livelock between a resolve and a recovery that the promise check then found.

| Mechanism | Why it holds |
|---|---|
| `ChosenThrough` | It stays below the oldest open round, and a round with an unknown outcome closes the ballot before it leaves that list. |
| `FedThrough` | It rises only after the merge, the open rounds and the Feeder have finished, and after dropped changes were fed again. |
| Adoption of a checkpoint | Any change of `floor` or `complete_through` clears the mark, and a former primary drops records only after such a change. |
| `fetchChosen` | It stores only the exact version that a quorum or `ChosenThrough` proves chosen. |
| Catalog lease | It runs from before a tick that the term committed, so it lapses before a later leader stops waiting. |
| Record filter | The applier adds a key before the index shows it, and starts doing so before the scan of a rebuild. |
| Dead offsets of a segment | They only save lookups. A relocation still compares the location, and only a segment without live bytes is removed. |
| Read cache | It holds verified blocks by blob ID, and every GET reads its record first. |
| Garbage from one replica | A chosen record that excludes a blob does so permanently. Parts and the emptying of the trash still read a quorum. |
| Compaction, split and merge of a shard | Each discards tombstones only together with a bound on observations, or into a shard that no Feeder has observed. |
| Admission | Its refusals precede the write, and one deferred call releases the request, its memory and its slot. |

Merges had fault tests only on a model of the register, which has no unchosen proposals. `TestMergesConvergeOnRegisterUnderFaults` now runs them on the real one.
It passed its correctness checks with 600 seeds, `TestMergesUnderFaults` with 1,200 and `TestSplitsUnderFaults` with 1,600. Six of those seeds wrote too few names for
the required number of splits or merges, so `-seed-factor 200` reports them.

| Accepted limit | Condition |
|---|---|
| A write's 20 s deadline starts at its commit. Before that it can wait 20 s each for a request permit and for memory, and 5 s for a slot. | A gateway at all three limits. The client may have timed out by then, as it can with S3. |
| The catalog lease can outlast its 3 s. | A suspended host whose monotonic clock stops. Voters still check each proposal. |
| The weekly comparison skips a slot. | An earlier comparison on that node lasts through the whole slot. |

`duplicates` showed no repeated production logic among its first 40 pairs without generated files. `deadcode` lists five functions, all used by tests.
The second result of `Leader.Observe` was unused and is removed.

### Existing tests changed since 94bfc6f

One had become weaker: `TestSplitsUnderFaults` no longer checked that a shard erases the entries that it has moved. It does again.

| Tests | Judgement |
|---|---|
| `TestShortOutageIsCountedAndSecondOutageIsRepaired`, `TestRestrictingChangeWaitsForEveryQuorum`, `TestLeaderWithSkewedClockTransfersLeadership`, `TestAssess`, `TestBreakerLimitFollowsReportedObjectCount`, `TestBlobOfRefusedWriteNeedsFence`, `TestDeltasAndEncodingMatchAModel`, `TestCallOutcomes`, the crash workload and its filesystem, the simulation's history and convergence checks, the mutation tables | Stricter. |
| `TestDelayedUpdateDoesNotReviveDroppedDelete`, `TestRefusedUpdateIsReadAgain`, `TestPageVisitsFewRecords`, `TestAscendingNamesSplitWithFewCopies`, `TestSplitOfOversizedShardMovesBoundedCount`, `TestChurnKeepsSpaceBounded` | The same property in the new format. |
| `TestOpenOnFullFilesystemAdmitsReserveWrite`, the delayed update of `TestEmptiedShardsMergeIntoRoot` | Replaced by `TestRepeatedStartsOnFullFilesystem` and `TestDelayedUpdateDoesNotReviveKeyOfMergedShard`. |
| `TestWriteAuthorizedBeforeRestrictingChangeIsNotCompleted`, `TestVotersEnforceChangeThatGatewayAndCoordinatorLack` | They hold the lease, and so still reach the voters' check. |
| `TestListObjectsMatchesReference`, `TestRecoveryProposesOnlyMissedChanges`, `TestIndexFlushDoesNotCountAfterRecordedFailure`, `TestCompleteRacesCompleteAbortAndPart` | The same assertions. |
| `TestRandomFaultsLoseNothingAndLeaveNoGarbage`, `TestFollowersReceiveTheCatalog`, `TestRestoreAdoptsNewestCatalog`, the cluster tests' reservation of processors | An easier setup with the same assertions, for the reasons in [bugs-found.md](bugs-found.md). |
| `test/architecture` | It lets `fence/log_intent.go` call `Delete`, which it does only for slots of the removal log. |
