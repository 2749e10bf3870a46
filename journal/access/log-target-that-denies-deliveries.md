# PutBucketLogging accepted a target whose policy denies every delivery

**Found by** a model, by reading. A `Deny` with `NotIpAddress` on the target stopped all log objects. The operator's metric counted the lines, but the tenant's count is in the next log object, which never came.

**Fix.** The request gets `InvalidTargetBucketForLogging` if a `Deny` covers a delivery at that time, under a key of the configured format.

**Rejected.** Requiring the `Allow` too. Tools such as OpenTofu set the policy and the logging in any order, and a later `Allow` repairs that case, but never a `Deny`.

**Cost.** Exempt the log service from a `Deny` before you enable logging. A later `Deny` still loses lines, as in Amazon S3.

**Test.** `TestGateway/denying-log-target`.
