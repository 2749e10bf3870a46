# The estimate of degraded objects counted cold-class objects as replicated

**Found by** a model, while it classified the documented limits.

**Symptom.** With one of 12 nodes down, every cold-class object lacks a fragment. `status` estimated a quarter of them, the share of the hot partitions.

**Cause.** The controllers had one count for each bucket, and applied the bucket's policy to all of it.

**Fix.** The usage of a listing block and the report of a bucket count the cold-class versions, and the estimate gives those to the cold ring.
An index entry has the class of the current version. For the noncurrent ones it has only their cold bytes, so their number follows from that share within the key.

**Rejected.** The share of the bucket's bytes: transitions skip small objects, so a few large ones would count as most of the bucket.
It serves only within a block that an earlier release has written, until its next compaction.

**Cost.** Up to 9 bytes for each listing block. It needs cluster version 5. Open uploads count with the bucket's policy.

**Tests.** `TestEstimateOfDegradedColdClassObjects` and `TestUsageCountsColdClassVersions`.
