# An unrelated change of the source's bucket fails a waiting copy (open)

**Found by** a model tester.

**Symptom.** Copies by another tenant waited for memory while the owner called PutBucketTagging, and got 503 `ServiceUnavailable`. The source's bucket had a shared ACL or a condition on tags.

**Cause.** If a decision depends on the version, `checkCatalog` refuses every later revision of the bucket. `admitCopySource` starts the source's authorizer before the wait, and the copy opens the source with it afterwards.

**Not fixed.** No fix was tried. The authorizer would have to restart under the new entry, which changes a decision on access shortly before a release. The 503 has no effect, and the SDKs retry it.

**Test.** `testSourceBucketChangeBeforeCopyOpens`, an expected failure.
