# The usage of a tenant included a bucket that denied it

**Found by** a model tester.

**Symptom.** `/?usage` returned the counts of a bucket whose policy denied `s3:*` to the key.

**Cause.** It needed only `s3:ListAllMyBuckets`, and filtered only by the key's scope.

**Fix.** It authorizes `s3:GetBucketUsage` for each bucket.

**Cost.** A session policy must allow that action too.

**Test.** `testTenantUsageOmitsDeniedBuckets`.
