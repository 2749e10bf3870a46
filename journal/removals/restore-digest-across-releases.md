# A restore from the trash failed in a cluster of two releases

**Found by** a model tester. During a rolling upgrade, `trash restore` was slow or failed with `changed during each of 12 attempts`.

**Cause.** The issuer and the coordinator each hash their own encoding of the record. The new field `ClusterTimeAge` is encoded even when it is 0, so two releases never agreed.

**Fix.** The digest omits that field while it is 0, as it always is before cluster version 3. That costs one more copy of the record for each digest.

**Test.** `TestRestoreDigestEqualsThatOfClusterVersion2` holds a digest that b0d198e computed.
