# The retry of an interrupted DeleteBucket failed for 2 minutes

**Found by** a model tester.

**Symptom.** After a gateway died in DeleteBucket of an empty bucket, DeleteBucket, CreateBucket and changes of configuration failed until the controllers reactivated it.

**Cause.** Only an upload cancelled the deletion of an empty bucket.

**Fix.** Every authorized write cancels it after waiting 5 s.

**Rejected.** Continuing under the first request's revision. The retry does not know whether the wait for that revision's distribution has ended.

**Cost.** Any write, also a second DeleteBucket, can make a deletion that takes over 5 s fail with 409.

**Test.** `TestGateway/resumed-deletion`.
