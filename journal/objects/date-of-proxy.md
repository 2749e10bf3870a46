# An import took a proxy's Date for the clock of its source

**Found by** a model tester, with MinIO behind nginx. MinIO's clock was 5 minutes late.

**Symptom.** An object that the source wrote 5 s after a DELETE here counted as `deleted_here`. A rule of 120 s expired another at an age of 1 s.

**Cause.** nginx replaces the `Date` header, while `LastModified` comes from the store. So every version looked older than it was.

**Fix.** The node sends a presigned HeadBucket that expires at that `Date`, and only the store judges the expiry. If it accepts the request, a bisection finds the last second that its clock has passed.
A `Date` that is behind the store only lowers ages, which is safe.

**Rejected.** MinIO's request IDs contain its time, but no other store's do.

**Cost.** Each reading of another store's clock adds one refused request to its logs, and up to 13 requests behind such a proxy.
The `Date` still counts if the source refuses HeadBucket or all presigned URLs, or ignores their expiry. Amazon S3 was not tested.

**Test.** `TestDateOfProxyIsBoundedByClockOfStore`.
