# A shard's compaction exhausted the reserve of full disks

- **Found by** a model tester, with 19,000 names of 1,000 bytes. About 1,400 scattered deletes used up a reserve of 31 MiB, and further deletes got 503.
  With only the shard's primaries full, about 50,000 new keys were accepted, and then every delete of the bucket was refused.
- **Cause.** A compaction wrote a second copy of all blocks into the reserve. A shard also counted as full only after a successful compaction had shown its growth.
  A commit that only extended the log's tail reset that state, although the register lets such a write use the reserve.
- **Fix.** A large shard postpones its compactions on full disks. It counts as full after 512 updates, whether or not they could be committed.
  In the tester's scripts, 17 MiB of the reserve remained after 2,000 deletes, and the index refused none of 1,200. Devices still refused 13 of those 2,000 with `SlowDown`.
- **Cost.** Overwrites count like new keys. A postponed compaction delays splits and merges of its shard, and starts only after a later write or poll has found space.
- **Fixed [later](../storage/tombstones-exhausted-the-reserve.md).** With 6,000 such deletes, reserves reached 0 in 2 of 2 runs, and 8 of 48 later deletes were refused in one. A device's own index grew from 92 to 122 MiB.
  The other program had taken the space that ordinary writes leave for its compaction. `TestTombstonesOfALargeIndexOnAFilesystemThatWasFilledOnce` showed it.
- **Not on disks that clients have filled.** In 2 of 2 runs, all 19,000 names were deleted in random order, with retries after `SlowDown`, and the reserves kept their 31 MiB.
  After a crash of all five nodes, reads, deletes and then writes succeeded.
- **Failed attempt.** A reserve file that also holds the size of the index lasted for over 12,000 deletes, and then ended the same way, because compactions cannot use that file.
  It would also take their space on a disk that the device fills itself. Letting them use it risks the space on which starts and reads depend.
- **Tests.** `TestScatteredDeletesDoNotRewriteAFullShard`, `TestPagesDoNotLetAFullShardGrow`, `TestShardWithoutReserveRefusesNewKeys`.
