# Open: a write in progress can take effect after a revocation

**Found by** a model that compared the documents, and shown in the simulation. The promise that a revocation stops requests in progress had been weakened, and is restored.

**Symptom.** A coordinator stores a proposal, but its accepts are lost. A restricting change returns, and two other voters fail before anyone reads the partition. The next read completes the write.

**Cause.** The coordinator and the silent voters are a quorum, so the write may have been chosen and read.

**Why it stays.** Dropping it could lose a chosen write. The [earlier fix](late-write-after-revocation.md) lists the rejected ways to answer 503 instead. No further one was tried.

**Test.** `TestRestrictingChangeStopsWriteInProgress`, with an expected failure for two voters.
