# Full primaries kept their tombstones

**Found by** a model tester, with about 9,000 objects of 10 bytes and names of 1,000 bytes, on five ext4 filesystems of 130 MiB.

**Symptom.** After the deletion of all objects, the indexes kept 20 to 50 MiB, and every PUT got `SlowDown`. The daemons repeated `job=changes ... device is full`.

**Cause.** A tombstone is reclaimed only after a checkpoint, which first copies to each primary the records that it has missed. A full primary refused those copies. It misses two kinds:

1. Tombstones, such as those that it refuses while its index is compacted.
2. Live records that the other voters have accepted without the reserve. After the deletion of all objects, these are the records of the listing shard.

**Fix.** A batch of copies that stores only tombstones uses the reserve, as the deletes themselves would have.

After that first fix, the second kind still blocked the checkpoints of its partition.

| Copies that use the reserve | Runs | PUTs still refused | PUTs resumed, but a device stayed full | Recovered |
|---|---|---|---|---|
| None | 4 | 2 | 0 | 2 |
| Tombstones (the first fix) | 5 | 1 | 2 | 2 |
| Tombstones and listing records | 3 | 0 | 0 | 3 |

These runs are too few to compare rates. In the failed run of the first fix, whose build also logged the refused copies, only the shard's partition was still refused at the end.
Its three primaries had indexes of about 80 MiB, and the other two devices 3 and 7 MiB.

**Rejected attempt.** The last row has no bound. While the other voters have space, a shard does not count as full, so its growth would take the reserve of one full primary.

**Second fix.** Copies of live records use the reserve while all live records above the checkpoint take at most half the space of the tombstones above it. After a refusal, the replica
counts both from its change index, so no restart resets the bound. The checkpoint then frees more than it has cost. Tombstones that stay are at most twice the size of what the device lacks anyway.

A bound by free space alone was not built: deletes take a device far below its ordinary limit, so a level that admits these copies would also admit unlimited growth before the deletes.

**Cost.** A full primary spends its reserve on the tombstones that it had refused, and up to half as much on live records. A count scans the partition's changes, and pauses 100 times as long afterwards.

**Tests.** `TestFullPrimaryReclaimsTombstonesAfterMissedDelete`, `TestFullPrimaryReclaimsTombstonesAfterMissedLiveRecord`, `TestCopiesOfLiveRecordsLeaveTheReserve` and `TestTombstonesPayOnceForCopiesOfLiveRecords`.
The reproduction depends on timing, and also passed twice before the second fix, so only these tests show it.
