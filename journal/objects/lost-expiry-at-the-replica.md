# A replica kept a version whose expiry a gap had discarded

**Found by** the model that fixed [dropped deletes](dropped-mirrored-deletes.md). Another model reproduced it in the simulation.

**Symptom.** The backfill only reported an expired version or a deleted null version, and the replica served it after a failover.

**Cause.** The primary's 404 proved only a client's delete of a version with an ID.

**Fix.** It also states the time of the primary's own expiry, and a mark's entry says whether it was the null version. The backfill mirrors each as what it was, so the right breaker counts it and a restore undoes it.

**What cannot be repeated.** Beyond 256 removals a mark keeps only a date. A version below that date may also be absent because the primary has lost a page or was rebuilt, which is a cause of gaps.
The replica then has the only copy, and no bounded record tells the two apart. So it stays, and is reported.

**Cost.** One header. The tests drop the appends in place of a gap; no real gap was run.

**Test.** `TestBackfillRepeatsLostExpiry`, `TestAbsenceProvesExpiryOnlyAtPrimary` and `TestOnlyItsHeadersProveDeletionOrExpiry`.
