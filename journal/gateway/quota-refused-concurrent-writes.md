# Concurrent writes were refused within the quota

**Found by** a model tester, as a regression of the [bounded wait for the usage](quota-hung-writes.md).

**Symptom.** With 100 objects under a limit of 101, about 10% of the overwrites of 24 threads got 403 `QuotaExceeded`.

**Cause.** The second read of the usage exists to remove double counts before a refusal. Its result included the writes that had finished during that read.

**Fix.** The estimate keeps the value that was read, and only that value refuses a write.

**Cost.** Concurrent writes can overshoot the quota as far as in the fourth release.

**Test.** `TestWaitsOfRequests/write-in-usage-read`.
