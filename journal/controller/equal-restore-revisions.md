# Two restores issued the same revisions, and a revoked key still wrote

**Found by** a model tester, on real processes. One backup was restored twice without the nodes' catalogs, under clocks that preceded it.

**Symptom.** A gateway that was paused during the second restore accepted a key after `key revoke` had returned.

**Cause.** The backup's age was clamped to 0, so both restores got the same revision. The gateway's was then a little ahead, too little for the nodes to [recognize it](discarded-catalog-of-gateway.md).
An age above five years had the same effect, and so had a clock that has not passed the revision in the backup.

**First fix.** In those cases the revision gets a jitter below 2^27, from the clock's nanoseconds. The discarded revision is then either lower or far higher, and the nodes refuse both.
A clamped revision subtracts the jitter, so that a later restore with a correct clock passes it.

**Rejected.** The unclamped clock: a hardware clock that resets to a fixed date can show the same time at both restores.

**Second fix.** About one in 16,000 such pairs still landed within 8,192 revisions, and so did clocks that were late by the time between two restores.
Each restore now gives the catalog a lineage: a digest of its random request ID, and its revision. `catalog.Access` carries that ID. A voter, also one that only accepts a proposal, and
the controllers refuse another ID from that revision on. A lower revision precedes every later restriction anyway, so a gateway that has not yet fetched the restored catalog keeps serving.

**Cost.** After a restore, each request and proposal is 9 bytes longer. It needs cluster version 5, which every unconfirmed restore activates.
A jitter that is added to the backup's revision can put it up to 19 hours ahead of the clock. A model tester saw a later restore with a correct clock get a revision
that was 131 million lower, without harm. Not tried: an import across both, whose progress record orders runs by revision.

**Tests.** `TestRestoresThatTheClockDoesNotOrderHaveDistantRevisions`, `TestAccessOfAnotherRestoreIsRefusedAtEqualRevisions` and `TestVoterRefusesProposalOfAnotherLineage`.
