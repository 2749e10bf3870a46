# Writes under a tenant's quota hung for minutes

**Found by** a model tester. With 2,000 buckets and some partitions without a quorum, a PUT had no answer after 90 s. Abandoned PUTs then filled the tenant's share, so its GETs were refused.

**Cause.** The read of the usage asked every bucket, also after a failure, and held the mutex of the estimate. Other writes waited for that mutex without a timeout.

**Fix.** One background read serves all writes, and starts no bucket after a failure. A write waits for at most 20 s, and not after its client has left.
Once the read has lasted 2 s, only 512 writes wait. The rerun got 503 after 18 s, and the GET succeeded.

**Cost.** The age of a usage now counts from the start of its read, so a slow read is repeated sooner.

**Tests.** `TestUsageReadStopsAtFirstFailure`, `TestWaitsOfRequests/usage-wait`.
