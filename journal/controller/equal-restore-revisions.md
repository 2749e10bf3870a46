# Two restores issued the same revisions, and a revoked key still wrote

**Found by** a model tester, on real processes. One backup was restored twice without the nodes' catalogs, under clocks that preceded it.

**Symptom.** A gateway that was paused during the second restore accepted a key after `key revoke` had returned.

**Cause.** The backup's age was clamped to 0, so both restores got the same revision. The gateway's was then a little ahead, too little for the nodes to [recognize it](discarded-catalog-of-gateway.md).
An age above five years had the same effect, and so had a clock that has not passed the revision in the backup.

**Fix.** In those cases the revision gets a jitter below 2^27, from the clock's nanoseconds. The discarded revision is then either lower or far higher, and the nodes refuse both.
A clamped revision subtracts the jitter, so that a later restore with a correct clock passes it.

**Rejected.** The unclamped clock: a hardware clock that resets to a fixed date can show the same time at both restores.

**Cost.** The protection is probabilistic: about one in 16,000 such pairs of restores still lands within 8,192 revisions. Excluding that needs the catalog's hash in each request.
A jitter that is added to the backup's revision can put it up to 19 hours ahead of the clock. A model tester saw a later restore with a correct clock get a revision
that was 131 million lower, without harm. Not tried: an import across both, whose progress record orders runs by revision.

**Test.** `TestRestoresThatTheClockDoesNotOrderHaveDistantRevisions`.
