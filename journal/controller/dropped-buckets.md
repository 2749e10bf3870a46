# A restore dropped later buckets for good

**Found by** a model reviewer, by reading. A bucket that neither the backup nor a node's catalog had was unreachable, although its objects were on the disks.
A newer backup did not return it, because the nodes then held the restored catalog.

**Cause.** A record names only its bucket's ID, and nothing could put that ID back into the catalog.

**Fix.** A restore adds the backup's buckets that an earlier one has dropped. Without such a backup, `bucket dropped` finds the IDs on the disks, and `bucket recover`
gives one a name and an owner. Either way the bucket is unconfirmed, its listing index is rebuilt, and all partitions are surveyed again.

**Rejected.** Adding a bucket for each ID automatically: the disks name no owner, and a wrong one would expose the objects.

**Cost.** The search seeks once for each bucket in each partition of a node.

**Tests.** `TestNewerBackupReturnsDroppedBuckets`, `TestOnlyDroppedBucketIsRecovered`, `TestIndexOfRecoveredBucketIsStale`, and `TestBinary/recovery` on real processes.
