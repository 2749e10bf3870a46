# Bugs found, and what found them

Seeds are those of the day's source; any change renumbers them. The last column names the test that now fails without the fix.

## Whole-stack simulation (`test/simulation`)

| Effect | Cause | Fix | Found by | Test |
|---|---|---|---|---|
| **An existing key was read as absent.** | Recovery left a record on a quorum without the emptied voter. A read combined that voter's reply with replies that two handoffs had given before the recovery. | Read rule 4: probe again once. Copying all changes to the voter would not cover a handoff whose record a checkpoint has since passed. | Porcupine, seed 14367 (1 in about 15,000) | `TestReadSpansRecoveryOfEmptyDisk` |
| **DeleteBucket succeeded although a read returned a version.** | A read authorized during the deletion completed a minority proposal after the emptiness check. | A read that finds a version in a bucket that is not active is refused. | Porcupine, seed 12725 | `TestReadDoesNotReturnVersionThatDeleteBucketMissed` |
| **A partition stopped recovering, listing and moving permanently.** | The inline blob of a part was collected before the part's record, whose re-proposal then waited for it. | A part is never inline. A record of a finished bucket is proposed without its blobs. | Convergence, seeds 1468, 1866, 2483 | `TestRecoveryProposesRecordOfCollectedPart` |
| A move never finished. | Repair required the collected blobs of a deleted bucket's remaining records. | Repair ignores finished buckets. | Convergence, seed 2278 | `TestMoveIgnoresRecordsOfDeletedBucket` |
| A primary never received its replica. | A slow retry that had read an older record cleared the key from the backlog. | A result cannot clear one that was recorded after its inspection began. | Copies on disk, seed 203 | `TestEarlierInspectionDoesNotClearLaterResult` |
| A running node stayed marked down. | The delayed start request of its killed predecessor superseded its incarnation. | The request names the incarnation that its sender knew. | Progress, seed 459 | `TestDelayedStartDoesNotSupersedeRunningNode` |

Alarms that were errors of the checker:

- After an aborted move, a quorum of the old list alone chooses a proposal of the joint ballot. The oracle still required both lists, and so took a retired blob for a referenced one.
- A replaced part is kept while its upload is open. The final phase now aborts open uploads.
- An object written while the controllers' clocks were a day ahead expires a day later. The final phase now skips further.
- Adding a twelfth node to a hot run creates a cold ring without a spare node, which a dead node cannot leave.
- The copy of a multipart object has another ETag than its source.
- Porcupine timed out on concurrent versions. It now first tries the order in which the disks chose the writes.

## Long runs of that simulation

760,000 seeds of `5385efb` had 46 failures. 400,000 new seeds of `5735f96` with their fixes had 12, which are those from 9,000,000 on.
Each failed seed was replayed on its own source, and passes there with the changes below, except for the open one.

| Effect | Cause | Fix | Seeds | Test |
|---|---|---|---|---|
| **An object stayed unreadable although an intact replica existed.** | Two replicas were lost or corrupt, and the third was on a node being removed. The move finished without it. An inline blob names no devices, so no survey asked that node again. Its drain stayed blocked, which kept the bytes. | A survey of an unreadable blob also asks the draining devices. | 4, such as 1312373 | `TestRemovedNodeReturnsWithLastReplica` |
| **A new cold ring listed a removed device, even a drained one.** | The ring was planned before the removal and committed after it. Only moves were checked again. | The state machine refuses such a ring. | 16, such as 877337 | `TestNewRingOmitsNodeRemovedAfterItsPlan` |
| **A primary lacked its copy after an aborted move.** | Repair found the object complete on the next list, and forgot it. | A key stays in the backlog, and a scan waits, while the partition is joint. | 13, such as 1464528 | `TestRepairContinuesAfterAbortedMove` |
| **A coordinator panicked.** | `dropUnauthorized` looked up a record's bucket in a catalog from before its creation. | It ignores a catalog that is not newer than the record. | 7, such as 9083023 | `TestCoordinatorFindsProposalOfBucketThatItLacks` |
| **A node panicked when the cold ring was created.** | A poll compared the ring with a catalog from before it. | Such a catalog starts no pass. | 1087892 | `TestMarksIgnoreMapFromBeforeTheirRing` |
| A listing was stale after 60 s. | A lost recovery request was repeated after 60 s. | 30 s | 1278885 | `TestRecoveryRepeatsLostRequest` |
| A listing was stale after 60 s. | Only the move job gives an idle joint partition a coordinator, and it waited 60 s for its killed node. | 30 s | 9357247 | `TestMoveRepeatsLostRequest` |

**A drain counted a silently corrupt copy** (seeds 9117637 and 20013869). It read indexes, not contents, so it released a device that had the only intact
copy of a fragment, and left 11 of 12. It now reads every copy of the blobs that the device holds. That delays "safe to switch off" by an unmeasured time.
`TestDrainDoesNotCountCorruptCopy` repeats it. It was the only failure in 1,000,000 seeds at `19e5352`; the two earlier runs had 46 in 760,000 and 12 in 400,000.

Four more failures were first treated as errors of the checker. A second model reviewed those changes, and replayed the named seed on its own source where it changed one.

| Seeds | It expected | First change | Review |
|---|---|---|---|
| 7, such as 1305419 | A drain from a cold ring for which fewer than 12 nodes remain | Such a device of a hot run is exempt. A new check of every placement keeps the 16 seeds above failing without their fix. | Kept. |
| 3, such as 1057609 | A dead node to be moved out while cluster time stood still, after the controllers' clocks had been hours ahead | The run skipped to that time first. | **The checker was right**: redundancy stayed low for as long as the clocks had been wrong. The leader's monotonic clock now counts too, and the skip is gone. `TestDeadNodeIsMovedOutWhileClusterTimeStandsStill`. |
| 947201 | A write to succeed 2.8 s after a clock jump, before the next poll | The final writes begin at least 4 s after the faults. | Kept. The write was refused without effect, and no promise bounds that time. |
| 3, such as 9076420 | A delete that got 503 `ServiceUnavailable` and was never chosen to have no effect. DeleteBucket succeeded after it. | Such a delete could take effect at any time after its call. | Too weak: it would have excused a read that saw the unchosen delete. It may now take effect only at the instant of DeleteBucket. |

## Code review ([design-review.md](design-review.md))

| Effect | Cause | Fix | Test |
|---|---|---|---|
| **A PUT could replace a version although versioning had been enabled, or omit a default retention.** | Voters checked the gateway's catalog revision, but the coordinator applied the command under its own, which could be older. | The coordinator refuses a write until it has the bucket's revision. | `TestStaleCoordinatorLearnsBucketChangeBeforeItApplies` |
| **A primary of a partition with more than 64 MiB of records never recovered from an empty disk, and no move to a new primary finished.** | An Install staged up to 512 MiB for one batch, and a device refuses more than 64 MiB. The simulated disk had no limit. | Pages are stored as they arrive. Both stores validate batches alike. | `TestPartitionLargerThanOneBatchIsInstalled` |
| A drained device could hold fragments of a version that was chosen later. | A drain waited for a checkpoint only in partitions in which the device held records. | It waits in those with copies too. | `TestDrainOfDeviceWithoutRecordsWaitsForCheckpoint` |
| **A listing page could repeat names or return them out of order.** | One fan-out scanned a shard before it merged, and its predecessor afterwards. | A page drops names at or below its last. | `TestPageAcrossMergeIsOrdered` |
| **With stalled nodes, a PUT could start minutes after it was sent.** | The wait for a scheduler slot had no bound, and preceded the write's deadline. | A request starts after at most 5 s. | `TestWaitForStalledNodesIsBounded` |
| After a replacement of the authority, a controller could sign certificates that no process accepts. | It compared only the cluster ID of `authority.pem`, so it started with the old file. | Controllers and `credentials` require the authority that issued their own certificate. | `TestControllerRefusesAuthorityOfAnotherStage` |
| **A device could briefly report a stored record as absent.** | After a failed scan, the partial record filter stayed in use for an instant after the applier had stopped updating it. | Both change under one lock. | None: it needs a preemption between two statements. |

## Review of the known gaps

| Effect | Cause | Fix | Test |
|---|---|---|---|
| **A revoked key could delete an object, and a PUT could replace a version after versioning had been enabled.** | Gateway and coordinator lacked the change, and a voter was down. | The [catalog lease](../access/catalog-lease.md). | `TestWriteAfterRestrictingChangeIsRefusedWhileVoterIsDown` |
| A crash lost the log entries of removed records and versions. | They were written after the whole request. | A record's entry is in its batch. A version's is written first, as `unknown`, which costs one more sync for 256 versions. | `TestRemovedRecordsAreLoggedDespiteCrash`, `TestPurgedVersionIsLoggedDespiteCrash` |
| After a restart, new log entries could overwrite the newest ones. | Concurrent batches committed the log's head out of order. | Each slot stores its own sequence. | `TestRestartReusesNoSlotThatWasCommittedOutOfOrder` |
| `status` showed a stopped controller as voting for 2 s, so a rolling restart could stop a second one. | It used the last periodic probe. | It probes the voters again. | `TestStatusShowsNoVoteOfStoppedController` |
| A restore of the controllers failed with "try again" if their leader changed. | Only the first leader had the upload. | The client uploads again. | `TestRestoreUploadsAgainToNewLeader` |

Tests that had been changed after a failure, or that passed by chance:

| Test | Finding |
|---|---|
| `TestShortOutageIsCountedAndSecondOutageIsRepaired` | Its cold case had been dropped. It failed because 13 nodes leave 11 for 12 fragments, and passes with 14. The hot case passed even without the rule that it tests, because its 10 objects fit in the sampled page. Both now have 266. |
| `TestCallOutcomes` | A wait of 1 s blamed connection resets. The cause was a bug of the simulated network: a late reply ended the silence of a peer that had another call outstanding. That is fixed, and the wait is gone. |
| `TestRandomFaultsLoseNothingAndLeaveNoGarbage` | It commits moves without the copies that a node's report requires, and then expected every copy on its primary. It now adds those copies, only for objects that predate the last move. 200 seeds pass. |
| `TestCompleteRacesCompleteAbortAndPart` | 40 random rounds sometimes lacked one of the required outcomes. It now continues until it has all. |
| `TestFollowersReceiveTheCatalog` | It required `Sync` to succeed during a spurious election, when it is specified to fail. It now checks the first `Sync` that reaches a leader. |
| Two tests of `test/cluster`, on two cores | Clusters of several packages ran at once, and one got 0.7 cores. A DELETE passed its 20 s deadline. Clusters now wait for processors; no limit or workload changed. |

## Independent check on real machines ([promise-check.md](promise-check.md))

| Effect | Cause | Fix | Found by | Test |
|---|---|---|---|---|
| **After a power loss of all nodes, a partition stayed in recovery: for over 5 minutes in simulation.** | A preempted recovery returned `CodeNotLeader`, so its caller asked the next primary, whose ballot preempted the winner. Each failure caused another. | A preempted recovery returns `CodeConflict`, so the caller backs off and starts again at the first primary. | One partition that answered 503 for 28 s, in a history that passed | `TestPrimariesStopPreemptingEachOtherAfterPowerLoss` |
| **A partition answered 503, and its listing was stale, for 45 s after all nodes were back.** It ended by chance. | A read that only a recovering voter could complete held a key's lock for 10 s, and that voter's recovery needed the lock. | Such a round ends after 2 s. Counting the voter as unreachable was not enough, because a quorum had answered. | The local check, with restarts after a key revocation | `TestResolveDoesNotWaitForRecoveringVoter` |
| After a power loss with a full filesystem, 15 of 16 nodes did not start until space was freed. | `pebble.Open` started a compaction that was due, and waited for it. The tests' indexes were too small to have one. | Compactions get no grant until the device is open. A plain refusal would have stopped them permanently: Pebble asks again only when a grant is returned. | Real machines | `TestStartOnFullFilesystemWhileIndexCompactionIsDue` |
| After that fix, 14 of 16 nodes exited with `device is full`, although they had headroom. | Each failed write postponed the next sample of the free space. Without a first sample, all used bytes counted against the headroom. | Sampling continues, and a recent failure only sets the free bytes to 0. | Real machines | `TestHeadroomIsWritableAfterIndexLacksSpace` |
| A process replaced its valid certificate with an expired one. | Renewal accepted whatever a controller with a late clock signed. | It keeps the current certificate and retries. | A read of the code while planning the clock faults | `TestRenewalByAControllerWithALateClockKeepsTheValidCertificate` |

## Other tests

| Bug | Found by |
|---|---|
| A pre-vote that waited for dead voters starved recovery. A device counted as not intact in partitions that it joined after its loss. | The register's simulation ([simulation-runtime.md](simulation-runtime.md)) |
| Two missing directory syncs and two wrong errors in the storage engine | Crash tests ([storage-crash-tests.md](storage-crash-tests.md)) |
| A coordinator that lagged behind the gateway's catalog applied a write under the old versioning state. | A read of the code. The simulation accepted either state; with a check for it, 7 of 1,200 seeds failed before the fix. |
| `degraded_objects` stayed above 0 permanently: the progress that a killed daemon had sent was stored after its successor's load. A save now needs the token of the latest load. | `TestRedundancyReturnsAfterRandomFaults`, seed 18; now `TestNodeRefusesProgressOfEarlierDaemon` |
| `status` hung after a restore of the controllers. | The end-to-end deployment test |

## Scenarios on real processes (`ringstore scenario`)

| Effect | Cause | Fix | Found by | Test |
|---|---|---|---|---|
| A request such as `GET /../hot/?location` got 501 instead of 400 `InvalidBucketName`. It reached no storage. | Routing failed before the bucket name was validated. | An invalid name takes precedence over a routing error. | `misrouted-purge`, 135 of 3,326 requests | `TestScenarios` |
| Two local clusters that started together took the same ports. | A range looked free until its processes listened. | The search reserves its range. | Two concurrent scenarios | `TestFindFreePortsReservesItsRange` |

## A small, full device stopped compacting for good

`TestChurnKeepsSpaceBounded/nearly_full_disk` failed once in CI. Alone and in a loop it failed in 12 of 42 runs. The segment target was 1/16 of the log,
and a relocation of 512 KiB could follow it, so segments reached 700 KB on a filesystem with a reserve of 524 KB. Compaction then could not begin with the
sparsest segment, or used up the reserve in the middle of it. By arithmetic, the default sizes allowed this on filesystems below about 512 MiB.
Only `capacity` bounded the target. Now the filesystem's size bounds it too, along with the groups and relocations that overshoot it. 330 runs then passed,
and the test also checks the size of every segment.

## The controllers elected no leader after a failed leadership transfer

`TestRolledBackControllersRefuseChangesUntilRestored` found no leader for 2 minutes, once, at a load average of 240. With 8 processes per core,
12 of 874 runs stalled. In each, a stopping leader had logged `could not transfer leadership`, and Raft then kept `rejecting pre-vote request since we have a leader`.

In hashicorp/raft 1.7.2, the target of a transfer stays a candidate when a heartbeat arrives, but records its sender as the leader. Only a follower times out
on its leader. If the election failed, the candidate refused all other candidates indefinitely. A transfer that timed out went on to the next controller,
which left both in that state.

| Option | Result |
|---|---|
| Deliver a local `TimeoutNow` before a pre-vote, if a candidate has a leader | Chosen. It clears the leader, whatever set it, and writes neither the term nor the vote. |
| Deliver a local heartbeat without a leader | Not built. It writes the term, concurrently with real heartbeats. |
| Handle heartbeats in Raft's main loop | Not built. A slow disk would delay them, and a heartbeat of the new term would still cause the state. |

Side by side, 8 of 397 runs stalled before the fix and 0 of 437 after it. The regression test is `TestCandidateVotesAfterHeartbeatOfStoppedLeader`.
An earlier loop with the fix and a timeout of 50 s cut off 45 of 653 runs. All were in progress during the same half minute, under high I/O pressure,
and stopped at various steps. The one log that was read showed elections that timed out at rising terms.

The client had a second bug. It followed the stale redirect to the stopped leader and then returned to the redirecting controller, so it never asked the third.
A pass now skips the controllers that have failed in it (`TestClientReachesLeaderDespiteRedirectToStoppedController`).

Open, from a read of the library only: its heartbeat handler runs concurrently with the main loop, and checks and writes the term without a lock.

## A change stayed in the listing feed, and its partition took no checkpoint

Seeds 902010040 and 902620929 of `b9dbde0` never reclaimed a tombstone. The Feeder's timer abandoned a hint to a silent device while it was filtering its list of
active streams. The change that waited for that hint went to the idle stream of another shard, and the filter's result overwrote the appended entry. That stream counted as active,
but the timer never polled it. Only a later write to its shard could confirm the change, and until then every checkpoint of its partition failed.
The timer now visits the streams first and filters them afterwards (`TestChangeOfAbandonedHintBecomesDurable`). The bug came with the hints, and was never released.
