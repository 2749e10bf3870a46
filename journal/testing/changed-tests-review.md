# Review of the tests that lost lines after the second release

A model that wrote none of the changes read every hunk of `git diff b0d198e -- '*_test.go' internal/tools/scenario test` that removes a line,
and checked which test functions and mutation rows were added and later removed.

## Weakened

| Test | What was lost | Does the strict form pass? | Now |
|---|---|---|---|
| `TestFaultOfOneNodeCausesNoLastingWait`, `TestListingFailsOverFromPausedCoordinatorBeforeTimeout` | LIST gained 5 s after a pause or cut | **No.** It takes up to 5.4 s instead of 0.6 s, [to omit no acknowledged key](../listing/listing-handover-after-connection-reset.md). | The original limits are expected failures. The 5 s count once from the fault. |
| All of `test/simulation` | It ran only at cluster version 3, but an upgrade runs at 2 | Yes, 256 seeds. The newer check that a copy within one key is atomic fails there, because [its fix](../s3/self-copy-undid-concurrent-write.md) needs version 3. | `TestSimulationAtBaseClusterVersion`, without that check |
| Mutation row `settlement-skips-obsolete-key` | Removed as no safety check | Yes. With the mutation, `TestDiskImageDoesNotVoteToDropAProposal` reads a changed value. | Restored |
| `TestLargeBacklogConvergesWithinOneMinute` | Its backlog fell from 100,000 writes to at least 25,000 | No, but [coordinators now refuse](../listing/listing-backlog-converges-late.md) that load from clients. Yes for removals by daemons, which they admit. | `TestBacklogOfRemovalsConvergesWithinOneMinute` has 100,000 |
| `TestSuspensionCountsAsPause` | The upper bound | Yes | Restored |
| `TestFullShardKeepsListing` | A whole listing succeeded on a shard that cannot commit | No. Such a page [omits writes or can be undone](../listing/full-shard-forgot-listed-changes.md), so the old test was wrong. The 503 is a known issue. | Its replacement lists 49 of the 50 committed keys, instead of 40 |

## The old test was wrong, or its feature was deleted

| Tests | Reason |
|---|---|
| `early_upload_test.go`, `early_commit_test.go`, `repair_late_receipts_test.go`, 12 mutation rows | The early commit is deleted. The replacements require a later commit, and no effect. |
| `changed_keys_test.go`, `omitted_records_test.go`, 4 mutation rows | Voters no longer omit records |
| `TestRestoreOfFormatVersion1`, `TestRestoreLeavesWhatRuleWouldExpireAgain`, `TestMultipartUpload`, `testAppendOnlyKey`, `testPresignedChecksum` | Each asserted a bug |
| `TestTenantWithLeastUsageIsAdmittedFirst` | One tenant exceeded its share. The test still fails without the order by usage. |
| `TestDrain`, `TestNodeRemovalContinuesAfterFailover` | A drain alone no longer makes a node safe to switch off. `test/cluster/drain_verdict_test.go` checks that flag. |
| `TestHungDiskIsNamedByItsPath` | A node now waits for its only disk |
| `waitForCheckpoint`, the wait of `restore_trash` | One ignored [the documented deferral](checkpoint-timeout-in-daemon-tests.md), and one [needed an idle node](chaos-waited-for-idle-node.md) |
| `TestRequestCountsOfSmallMove`, `TestSurveyRepairsCopyThatVanishedWithoutEvent` | Fixes add probes and a comparison, whose requests are bounded too |
| The tests and mutation row of a leader that resigns for a slow disk | [That fix was undone](../controller/slow-leader-disk.md) |
| The full disk of the listing model | It now admits updates of existing records |

## As strict, or stricter

| Tests | Reason |
|---|---|
| `TestWriteAuthorizedBeforeRestrictingChangeIsNotCompleted`, `TestCoordinatorFindsProposalOfBucketThatItLacks`, `TestReadDoesNotReturnVersionThatDeleteBucketMissed`, `TestRolledBackControllersRefuseChangesUntilRestored` | A fix prevents the old setup. The new one reaches the same state, with the same assertions. |
| `TestRollbackWithinOneRevisionRenewsNoAllowance` | It stays at version 2, and has a counterpart for 3 |
| The oracles of the simulation, the history checker, `returning-node` | They accept fewer outcomes |
| All others | Signatures, fixtures, moved code, and mutation rows that follow their code |

The row `empty-voter-stores-skipped-key` was replaced by `activation-stores-skipped-key`. The old mutation is not restored: the start of an empty disk is also unclean, so `mayBeDiskImage` covers it, and no test fails.

## Changes from 564a2194 to 9cd1db16

Another model that wrote none of them read these. "Caught" means that it removed the rule, and that this test then failed.

| Test | Verdict | Reason |
|---|---|---|
| `TestHungDisksReturnWithoutControllers` | **Weaker** in one assertion, now restored | It requires reads and writes on real processes, where its predecessor expected a failure. But that also required a device that cannot start to stay due, and the node's tests passed without that rule. `TestDeviceThatCannotResumeStaysDueWithoutControllers` catches it. |
| `TestVotersThatJoinedAfterTheirLossKeepTheQuorumAfterARestore` | As strict: it is new | `new-voter-promises-ballot` is caught at both handoff positions. The two older tests of its file now require lost data, where they expected a failure. |
| `TestActivationRecordsEpochsThatAnEarlierReleaseSkipped` | Stricter | The exact range replaces an expected failure. `activation-records-earlier-restore` is caught. |
| `TestOnlyTheSameHostRepeatsAJoin` | Stricter | The same assertion for five kinds of token instead of two. `repeated-join-needs-same-host` is caught. |
| `TestRestartedNodeShowsARollbackOfClusterTime` | Stricter | It repeats only its setup, and fails where it skipped. The assertion runs once. `poll-shows-stored-time` is caught. |
| The scenario's wait before a restore | Stricter | It requires revision 0 and `catalog_forked`, within the same timeout. The CLI's deployment test still checks `not_initialized`. |
| `TestExpiryStagesArePlannedAndVerified` | Stricter | One expectation asserted [the double count](../removals/versioned-rule-tripped-breaker.md). A new case shows that a client's marker still counts in full. |
| `TestWritePipelinedBehindLongDownload` | Stricter | After a measured delay of the host it repeats, at most four times, where it skipped |
| `TestQueuedPredecessorIsRetained` | Stricter | Only its new form catches `queued-predecessor-is-retained` |
| `TestRebuildDoesNotReviveAVoidRecordOfASkippedKey`, the other tests of skipped keys | As strict | A fix prevents the old setup. `rebuild-ignores-void-record` is caught. |
| `TestFullDiskRetainsThePredecessorOfAFailedWrite` | Replaced, as strict | The cases `disconnection with full disks` fill the disks before the write |
| `TestHungDiskIsReportedAndReturns`, `TestGateway`, the row `jobs-keep-their-incarnation` | As strict | Moved code, added cases, and a row that follows its code |

## Ten later commits

A third model that wrote none of them read these.

| Commit | Test | Verdict | Reason |
|---|---|---|---|
| 5fb21d90 | `TestCancellationsEndOnlyOrdersThatAnEarlierReleaseRestored` | As strict | The expected failure remains for an earlier leader. The test now requires the cancellation, and `later-order-stays-open` is caught. It no longer activates version 3, which `TestRestoredOrderEndsWithoutADeviceStart` covers on a controller. |
| ee035255 | `TestSelfCopyKeepsConcurrentWriteAtBaseClusterVersion` | Stricter | It compares contents instead of sizes, for both policies and for deletes. `earlier-coordinator-compares-etag` is caught. |
| ee035255 | `TestSelfCopyKeepsConcurrentDeleteOfAPagedVersion` | **Weaker** in one assertion, now restored | It no longer checked that the source stays deleted. `self-copy-checks-paged-source` is caught. |
| fe541461 | `TestPartlyDrainedDeviceCannotStop` | Stricter | The same setup now requires exactly the obstacle `undrained` |
| c0abba4a | `TestEvictedSessionKeepsHintDuringLongOverload` | **Weaker** in its setup, now restored | `eviction-waits-for-handover` is caught. But the test now also drops scans, so the original case, in which the eviction opens the next session, no longer ran. `TestEvictionPassesUnreadHintToNextSession` runs it, and passes. |
| e177071d | `TestRepeatedChangesThatQuorumMisses`, `TestGateway` | Stricter | The repetition must get 503, and cases were added. `pending-document-awaits-quorums` and `repeated-purge-order-awaits-quorums` are caught once the mutation reaches the cluster's executable. The mutation runner did not pass it there, and now does. |
| b3c03ae0, ed062315, 4c2d436a | | As strict | They only add tests |
| fcb0b0c9 | `TestReadNeverReturnsCorruptBytes` | Stricter | It also compares the new sequence number |
| 0a449911 | `TestOverdueComparisonSurvivesLossOfItsNode` | **Weaker** in one assertion, now restored | It no longer checked the next weekly slot after the move. A real survey replaces an edited time, and `survey-keeps-comparison-time` is caught. |
| 0a449911 | The other callers of `beginComparisonSlot` | As strict | It also backdates the new field. `overdue-comparison-is-stored` is still caught. |
