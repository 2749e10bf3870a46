# The copies of a dropped bucket were neither repaired nor moved

**Found by** the model that made [dropped buckets recoverable](../controller/dropped-buckets.md). Another model reproduced it on a simulated cluster.

**Symptom.** After a restore had dropped a bucket, a lost copy of it stayed lost, and a move completed without its copies. Replacing nodes before `bucket recover` could destroy its objects.

**Cause.** Repair treated its objects as absent, because the catalog lacks the policy that locates their pages and parts.

**Fix.** The partition that holds a record shows that policy, so the inspection assumes it. Nodes accept the requests for such copies, and `status` and `verify` count them like any others.
Nothing removes them.

**Rejected.** A catalog entry without a name and tenant: every user of a bucket would have to expect it.

**Cost.** It needs cluster version 5. A dropped bucket keeps its surplus copies, and one that was being deleted can count as lost, until it is recovered and purged.

**Tests.** `TestCopiesOfDroppedBucketAreRepairedAndMoved` and `TestCorruptCopyOfDroppedBucketIsRepaired`.
