# A cold ring that replaced a lost one served as empty

**Found by** a model tester, on real processes. A forced restore of a backup with 11 nodes of 4 disks had no catalog of a node. After a twelfth node had joined again,
25 of 32 objects of a cold bucket answered 404, `status` was `ok`, and the sweeps removed their fragments.

**Cause.** The controllers built the ring from other members, so each list shared 1 to 6 of 12 devices with the lost one. A [discarded placement](restore-below-disk-epochs.md)
showed only in the promises of the current voters, and these had never held the partition.

**Fix.** If any heartbeat counts replicas without a ring, the new ring gets an epoch that the restore has skipped. A placement with such an epoch counts as discarded at every voter,
starts no move, and is `placement_lost` until its rebuild order. A sweep cannot read its records, so it removes no blob. Without such a heartbeat,
a restored cluster creates the ring only once all started devices in service have reported. No format or transition changes.

**Hot partitions** keep the list of the backup. The first move since then needed promises from a quorum of that list, and a promise outlasts the removal of surplus records.
A voter with an emptied disk [gives no vote](discarded-disk-losses.md). On real processes, all 64 objects that were written after two rounds of moves answered 503, and `status` named all 16 partitions.

**Cost.** Every partition of the ring needs a rebuild, even an unused one. In a cluster that was ever restored, a device that is down delays the cold ring until it returns or is removed.

**Later.** The rebuild read only the new voters, and lost 10 of 32 objects in the rerun. It now [reads all devices](rebuild-omitted-discarded-records.md).

**Tests.** `TestPlacementOfASkippedEpochServesOnlyAfterARebuildOrder`, `TestReplacementRingMovesOnlyAfterARebuildOrder` and `TestNewRingWaitsForReportsAfterARestore`.
