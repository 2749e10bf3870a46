# An obsolete range must outlive moves, re-proposals and later settlements

An independent review of the barrier, of the work after a long outage and of moving listing shards. The barrier's promise rests on obsolete ranges,
so the review asked how one stops being on a quorum, or stops applying. Each find is a scripted simulation that passes without its trigger.

| Trigger | Result | Fix |
|---|---|---|
| A move replaces a voter that has the range. The other two then fail before a checkpoint. | A revoked write became visible. | The move stores the ranges on a quorum of both lists. |
| The cut-off coordinator has proposed the write again. Two other voters are later down and out. | The same. | A range that contains both proposals disproves the write. Otherwise the key waits for those voters. |
| A later settlement finds 70 ranges. With 40 the test passed. | The same, because the limit of 64 dropped the oldest range. | An incomplete settlement stores no new range. |
| Two nodes pause after writes to many partitions. | The change timed out: each new coordinator polled a suspected voter for 1 s. | The leader's silent devices confirm the suspicion. |

The wait in the second row has a cost. An acknowledged write that was proposed three times, the last time without success, answers 503 while two of its
holders are gone, until one returns or `partition rebuild` runs. Completing it was rejected, because the running voters cannot tell it from a revoked write.

**A wrong guess.** The first test of the move passed. Its settlement had proposed the key's previous value again, because no voter knew that as chosen, and that
superseded the proposal without any range. A test of ranges needs a checkpoint before the failed write.

**The timeout on real processes.** PutBucketVersioning directly after 1,500 PUTs and the pause of two of five nodes, with 16,384 partitions, in alternating runs at a load average of 12 to 23:

| Build | Three runs |
|---|---|
| Before | 3.62 s, 503 after 3.67 s, 503 after 3.68 s |
| After | 2.65 s, 2.77 s, 2.80 s |

At a load average of 41 to 51 on 32 cores, one of three further runs of the fixed build still got 503. Every change settles each partition of a silent primary, about 15,000 here, which took 0.3 to 2 s.

**Nothing found.** A primary missed 300,000 writes and returned. Two other nodes then failed, and each controller was paused in turn. All changes succeeded,
in 6 s with a paused leader. Listings and reads had all 1,225 acknowledged keys of a second bucket, and DeleteBucket refused a bucket with one object.

**Not examined by a test.** A settlement that meets an obsolete key counts only the ranges above it. Together with the stored ones, these could still exceed 64.

## Second reading of changed tests

| Change | Verdict |
|---|---|
| `TestRestrictingChangeStopsWriteInProgress`, `TestGateway/abandoned-deletion`, `TestDepartingPrimaryAcknowledgesOnlyDurableUpdates` | Stricter: each was an expected failure. |
| `TestRestrictingChangeWaitsForSkippedFailedWrite` | As strict: the write may complete before the change returns. |
| Helpers that run the barrier in place of a read, `TestAcknowledgedWriteOutlastsRestrictingChangeAndTwoFailures`, `TestStatusNamesAnUndecidedKey` | As strict. |
| `TestReadDoesNotReturnVersionThatDeleteBucketMissed`, pinned to cluster version 3 | Weaker: no directed test had its faults at version 4. `TestDeletionWaitsForWriteWithUnknownOutcome` now has. |
| Handover tests pinned to cluster version 3, `TestMoveOfCoordinatorHidesNoWrite`, `TestEvictedSessionKeepsHintDuringLongOverload` | As strict. |
| The deleted tests of cluster version 2, and `TestHandoverSurvivesBallotWithoutSessionAfterMove` | No loss: their code is gone, and the last was a duplicate. |
| `TestDroppedChangesAreFedWithoutCheckpoint` | Stricter: it checks the index. The daemon's tests cover the deferral of checkpoints. |
