# Tombstones refilled a device that had freed its objects

**Found by** a model tester, and repeated by two other models. A full device of 140 MiB missed 80,000 tombstones with keys of 1,000 bytes. Then all objects were deleted.

**Symptom.** The device freed them, and its index grew to 90 MiB within seconds. Once the tombstones were due, the file `reserve` was empty, and the job `records` failed with "device is full" for good.

**Causes.**

1. Tombstones that free nothing left only a quarter of the reserve, 4 MiB. One table had 8 MiB, so no compaction fitted.
2. Their removal writes as many bytes as they have. It waited only for a compaction that was running, and so took the rest.
3. Repair copied to all partitions at once. With a stricter limit alone, none might get all the records that its checkpoint needs.

**Fix.**

- A batch with `FreesNoSpace` leaves a third of the headroom. The copies of one partition, which holds the `headroomLease`, may leave an eighth.
  The lease passes on when those tombstones are reclaimed. The same limit applies to deletes of absent keys, which could fill a device in the same way.
- A table takes at most 1/512 of its filesystem, and the base level six tables. That changes nothing from 4 GiB on.
- The removal of tombstones and of a handoff's records leaves compactions as much space as all unmerged entries take, and gets `ErrCompacting` otherwise.

**Measured** on five real nodes, one run each. Before, the device had 0 bytes free until the run ended. Now it had 52 MiB free 30 s after the tombstones were due, and 77 MiB after four minutes.

**What remains.** With 160,000 tombstones, one of the device's 10 partitions alone exceeded the space of the lease, and the device stayed full, with its reserve intact.
`TestPartitionWhoseTombstonesExceedHeadroom` is expected to fail. Two fixes were rejected, because a mistake in either would revive objects:

- A checkpoint through only the copied versions. A later record hides an earlier one of its key, so the primary would not be complete through any of them.
- Omitting the tombstone of a key that the primary lacks. A delayed copy of the key's earlier record could then arrive before the checkpoint commits.

**Cost.** On full devices the DELETE of an absent key gets `SlowDown` earlier. Near that limit, the partitions that have missed records take their checkpoints one after another.
The tables of an earlier release keep their size until they are compacted. A device that is already without free space still needs more.

**Tests.** `internal/storage/tombstone_space_test.go`, `internal/replication/register/replica_headroom_test.go`, `TestPrimaryWithLowHeadroomReclaimsMissedTombstones` and `TestReclamationOfTombstonesLeavesSpaceOfCompaction`.
They replace `TestPrimaryWithExhaustedReserveReclaimsTombstones`, which expected a commit from a simulated store that refuses all. `TestWritesResumeAfterTombstonesHaveFilledDevice` reaches that state on a real index instead.
