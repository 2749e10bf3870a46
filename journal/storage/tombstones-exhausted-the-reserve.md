# Tombstones exhausted the reserve of a filesystem that another program had filled

**Found by** a model tester, with 19,000 names of 1,000 bytes.

**Symptom.** After another program had taken the free space once, deletes got 503 from about the 9,000th on, and did not recover.

**Cause.** Ordinary writes leave twice the index's size for tombstones and compactions, but only as free space, which the other program took. `reserve` paid for flushes, and no compaction could run.

**Fix.** The file `headroom` holds that space as allocated blocks, on the filesystem of the index. Flushes and compactions release it as they need it. It is separate from
`reserve`, so a compaction never takes the space on which starts and reads depend, which had ended an [earlier attempt](../listing/shard-compaction-exhausted-the-reserve.md).

**Measured** on five real nodes with 500 MiB each, one run each: 9,947 of 19,000 deletes failed before, and none afterwards. The two nodes with the smallest indexes
used all their headroom and up to 20 of their 31 MiB of `reserve`, so the margin is small for a device that receives far more tombstones than it has records.

**Cost.** `df` shows up to 2 GiB more for each filesystem with indexes. The space for objects is unchanged.

**Test.** `TestTombstonesOfALargeIndexOnAFilesystemThatWasFilledOnce`, which was an expected failure.
