# The listing feed acknowledged a change that it had dropped

**Found by** a model, by reading. Reproduced in the simulation, not on real processes.

**Symptom.** With 262,144 changes in its backlog, a Feeder dropped the next one and answered its client with success. Listings could omit that write until a checkpoint fed it again.

**Cause.** `publishChange` released the client as if the shard had the entry. A node refuses new client writes from half that backlog, so only retries, writes in progress and removals reach the limit.

**Fix.** Such a write gets 503 `ServiceUnavailable`, like one that has waited too long for its shard. That status needs cluster version 3.

**Test.** `TestBacklogThrottlesAndIsBounded`.
