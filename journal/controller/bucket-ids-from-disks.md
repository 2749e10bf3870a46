# After several forced restores, later buckets did not count as dropped

**Found by** a model tester. `bucket dropped` omitted the buckets from after a series of restores, and `verify` could not read their partitions.

**Cause.** The [gaps of the IDs accumulate](accumulated-restore-id-gaps.md) over restores that the backup does not show. No rule of the controllers bounds an ID that only the disks hold.

**Fix.** In a restored cluster, a node searches each disk for records above the catalog's highest bucket ID, once for each start of the disk and each restore.
It reports the highest, and the leader raises its counter past it, which makes those buckets dropped.

On real processes, after three forced restores and one of the first backup, `bucket dropped` listed 1 of 3 buckets without the fix, and all with it.

**Cost.** A few seeks for each partition of a disk, in the background, at each start in a cluster that was ever restored.

**Limits.** Those buckets are listed only once a node has reported, about a second after it has the catalog. No disk stores the ID of a tenant, or of a bucket without records, so a random step can still issue one again.

**Tests.** `TestSearchFindsTheHighestUnknownBucketOfADisk` and `TestForcedRestorePassesTheIDsOfEarlierRestores`.
