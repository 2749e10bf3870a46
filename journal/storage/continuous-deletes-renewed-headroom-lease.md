# Continuous deletes kept one partition's lease of the headroom

**Found by** a model tester, as a lead. Another model reproduced it on real processes: a device of 80 MiB with 64 partitions had missed 80,000 tombstones, while one client kept writing and deleting small objects.
With 10 such deletes a second it did not show. With a pause of 5 ms between them, it did.

**Symptom.** The device stayed full for all 300 s of those deletes, and recovered 130 s after their end.

**Cause.** The [lease](tombstones-refill-freed-device.md) passed on once its holder had reclaimed its latest tombstone. Each new delete replaced that one, and renewed the timeout.

**Fix.** Once another partition has been refused, further copies extend neither.

**Rerun.** The device recovered during the deletes, after 90 and 180 s. Before the [fix of a pause](open-level-0-of-missed-tombstones.md), one of five runs took 452 s.

**Rejected attempt.** Passing the lease on at the checkpoint, before the reclamation. It was not clearly faster, in one run of each load, and kept the device closer to its last free space.

**Cost.** A partition can lose the lease before it has reclaimed its last tombstones. Their reclamation needs none.

**Tests.** `TestContinuousDeletesDoNotExtendHeadroomLease` and `TestHolderOfExpiredHeadroomLeaseAcquiresItAgain`.
In `TestHeadroomServesOnePartitionUntilItsTombstonesAreReclaimed`, the second copy now precedes the first refusal.
