# A tenant at its limit of downloads could not list

**Found by** a model tester.

**Symptom.** With 512 downloads in progress, listings and DeleteObjects of that tenant waited 20 s and got 503.

**Cause.** Responses reserved memory in the account and the queue that long transfers fill.

**Fix.** Documents and responses have a second account. Both count toward the tenant's share, but the second may always hold an eighth of the free memory.

**Cost.** One tenant can hold about 60 MiB more with the default limits.

**Test.** `TestGateway/transfer-limit`, `TestDocumentsDoNotWaitForTransfersOfTheirTenant`.
