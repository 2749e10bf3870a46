# A gateway that had missed PutBucketLogging omitted refused requests

**Found by** a model tester. A gateway was cut off from the controllers, and five requests with a wrong secret had neither a line nor a count of lost lines.

**Cause.** A node tells a gateway that its catalog is outdated, but a request that fails before that reaches no node. The cached catalog then decided that the bucket has no logging.

**Fix.** Without a catalog lease, `accesslog.Holder` keeps the line of such a request until the catalog is confirmed: by the controllers, or else by one quorum read for the bucket.
All waiting lines share one confirmation a second. Above 8 MiB, the lines of a known bucket are only counted, and reported as lost if it has logging.

**Rejected.** A confirmation for each request, which would amplify forged traffic and delay refusals.

**Cost.** A gateway without disks has no lease, so it formats a line for each failed request other than `NoSuchKey`, and then asks the controllers up to once a second.
A log can begin with a request from shortly before PutBucketLogging. A gateway that stops before a confirmation cannot know whether it has lost a line.

**Tests.** `TestGateway/stale-logging`, `TestHeldLinesWaitForQuorum`, `TestHeldLineOfUnknownBucketWaitsForControllers`, `TestLinesAboveHeldLimitAreCounted`.
