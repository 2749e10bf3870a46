# Full primaries kept their tombstones

**Found by** a model tester, with about 9,000 objects of 10 bytes and names of 1,000 bytes, on five ext4 filesystems of 130 MiB. **Partly fixed.**

**Symptom.** After the deletion of all objects, the indexes kept 20 to 50 MiB, and every PUT got `SlowDown`. The daemons repeated `job=changes ... device is full`.

**Cause.** A tombstone is reclaimed only after a checkpoint, which first copies to each primary the records that it has missed. A full primary refused those copies. It misses two kinds:

1. Tombstones, such as those that it refuses while its index is compacted.
2. Live records that the other voters have accepted without the reserve. After the deletion of all objects, these are the records of the listing shard.

**Fix.** A batch of copies that stores only tombstones uses the reserve, as the deletes themselves would have.

**Still open.** The second kind blocks the checkpoints of its partition. The device recovers only if its other partitions free enough space.

| Copies that use the reserve | Runs | PUTs still refused | PUTs resumed, but a device stayed full | Recovered |
|---|---|---|---|---|
| None | 4 | 2 | 0 | 2 |
| Tombstones (the fix) | 5 | 1 | 2 | 2 |
| Tombstones and listing records | 3 | 0 | 0 | 3 |

These runs are too few to compare rates. In the failed run of the fix, whose build also logged the refused copies, only the shard's partition was still refused at the end.
Its three primaries had indexes of about 80 MiB, and the other two devices 3 and 7 MiB.

**Rejected attempt.** The last row has no bound. While the other voters have space, a shard does not count as full, so its growth would take the reserve of one full primary.
A complete fix needs a limit on such copies that a restart does not reset.

**Cost.** A full primary spends its reserve on the tombstones that it had refused.

**Tests.** `TestFullPrimaryReclaimsTombstonesAfterMissedDelete` and `TestCopiesOfLiveRecordsLeaveTheReserve`. `TestFullPrimaryReclaimsTombstonesAfterMissedLiveRecord` is an expected failure.
