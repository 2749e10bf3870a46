# A bucket that a restore had dropped stopped the reclamation of all tombstones

**Found by** a model tester, on real processes. After a restore that dropped a bucket with 100 tombstones, none of another bucket's 100 was reclaimed, under `ok`.

**Cause.** One permit covers the planned records of all buckets. The controllers refused it for the unknown bucket, and the next plan was the same.

**Fix.** The permit counts those records under bucket 0. Their evidence is a checkpoint, which does not depend on the bucket. It costs nothing.

**Test.** `TestDroppedBucketStopsNoReclamation`.
