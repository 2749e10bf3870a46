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

## Code review ([design-review.md](design-review.md))

| Effect | Cause | Fix | Test |
|---|---|---|---|
| **A PUT could replace a version although versioning had been enabled, or omit a default retention.** | Voters checked the gateway's catalog revision, but the coordinator applied the command under its own, which could be older. | The coordinator refuses a write until it has the bucket's revision. | `TestStaleCoordinatorLearnsBucketChangeBeforeItApplies` |
| **A primary of a partition with more than 64 MiB of records never recovered from an empty disk, and no move to a new primary finished.** | An Install staged up to 512 MiB for one batch, and a device refuses more than 64 MiB. The simulated disk had no limit. | Pages are stored as they arrive. Both stores validate batches alike. | `TestPartitionLargerThanOneBatchIsInstalled` |
| A drained device could hold fragments of a version that was chosen later. | A drain waited for a checkpoint only in partitions in which the device held records. | It waits in those with copies too. | `TestDrainOfDeviceWithoutRecordsWaitsForCheckpoint` |

## Independent check on real machines ([promise-check.md](promise-check.md))

| Effect | Cause | Fix | Found by | Test |
|---|---|---|---|---|
| **After a power loss of all nodes, a partition stayed in recovery: for over 5 minutes in simulation.** | A preempted recovery returned `CodeNotLeader`, so its caller asked the next primary, whose ballot preempted the winner. Each failure caused another. | A preempted recovery returns `CodeConflict`, so the caller backs off and starts again at the first primary. | One partition that answered 503 for 28 s, in a history that passed | `TestPrimariesStopPreemptingEachOtherAfterPowerLoss` |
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
