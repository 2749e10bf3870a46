# A disk that was emptied after a discarded move voted as intact

**Found.** A model, by reading. On real processes it moved all data to five new nodes, emptied the disks of the former voters, and restored an earlier backup
without the nodes' catalogs. All 32 GETs got 404, and `status` showed no loss. In the simulation, one such disk let a [restored move](restored-moves.md) be aborted.

**Cause.** An emptied disk records the partitions in which it is a voter at that start. A restore makes it a voter of others, whose records and promises it lost too.

**Fix.** A node whose start was discarded exits. At its next start, the disk holds a later loss than the catalog. It adds to that loss each of its partitions
in which it has promised nothing since the restore. The GETs then got 503, with `quorum_lost`.

**Cost.** After a restore, `status` and the quorum gauge treat each recovering node as they treat one that has ever lost a disk.

**Open.** If the emptied node offers a [forked catalog](forked-disk-losses.md), the restore keeps its start and its loss, so the fix does not apply. Nor does it to a partition
that left the emptied disk [before it had recovered](unrecovered-disk-losses.md) there.

**Tests.** `TestDiskEmptiedAfterADiscardedMoveConfirmsNoRestoredMove` and `TestFormerVotersEmptiedAfterADiscardedMoveReportLostData`.
