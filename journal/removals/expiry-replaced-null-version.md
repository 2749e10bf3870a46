# An expiry removed a null version that no rule matched

**Found by** a model tester.

**Symptom.** In a bucket with suspended versioning, the expiry of a tagged current version moved an untagged, noncurrent null version to the trash. The log and the breakers saw only the current one.

**Cause.** The expiry added a null delete marker, as a client's DELETE does, and that replaces the null version.

**Fix.** In that case the marker gets a version ID, so nothing is replaced. Counting and logging the null version would still have removed it without a rule.

**Cost.** A client's DELETE adds a null marker in the same state. The null version now stays until a rule or a client removes it.

**Test.** `TestExpiryInSuspendedBucketKeepsNoncurrentNullVersion`.
