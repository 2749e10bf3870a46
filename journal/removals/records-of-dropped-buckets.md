# Records of a bucket that a restore had dropped crashed nodes and blocked repair

**Found by** a model tester.

**Symptom.** All system disks were lost, and the backup predated one bucket. After the restore, nodes panicked at each start. In an idle cluster,
scans, moves and `verify` failed instead, in every partition with a record of that bucket.

**Cause.** The code assumed that a catalog with a higher revision has every earlier bucket, but a restore raises the revision. One unknown key also
failed its whole batch: a read, an Install, the listing feed, or a plan of removals.

**Fix.** The catalog names the highest bucket ID that a restore has skipped. That tells a dropped bucket from one that a stale process has yet to learn.
Replicas copy its records like any others, so checkpoints stay exact. Repair, the feed and removals skip its keys. No request can create one.

**Rejected.** Skipping every unknown bucket would let a daemon with a stale catalog pass over new objects. Treating the bucket as deleted would remove data without an order.

**Cost.** No command frees the space of a dropped bucket. The catalog field needs cluster version 3; before that, the bucket is recognized once another has been created.

**Test.** `TestRecordsOfDroppedBucketStayAndBlockNothing`, hot and cold.
