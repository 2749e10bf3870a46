# A returning node tripped the breaker

**Found.** A model tester returned a node after the tombstones of its 4,000 deleted objects had been reclaimed. Its copies tripped a breaker of 1,000,
which stopped the tenant's expiry. The `returning-node` scenario had hidden this by always granting an allowance.

**Cause.** Those copies are orphans, and orphans counted like live data.

**Fix.** From cluster version 3, an orphan is paced if its key is absent and its upload started before a reclaimed tombstone, unless the partition was
rebuilt since. Its permit is refused, without a trip, while the window holds half of the hourly limit. Other work that exceeds the limit only because of
paced orphans waits too. Its counts stay in the window meanwhile, so a mistake still trips after one limit.

The scenario now fails after a trip. It grants an allowance only once the log shows pacing, because the rest would take hours.

**Cost.** At the minimum limit, 40,000 copies take about 9 hours, and can delay a purge or a backlog by an hour. Any other orphan that meets the
condition is paced too, and no trip calls an operator to it.

**Rejected.** Exempting these copies needs proof of the delete, and the tombstone is gone. The node's own void record would be one, but 7 of 12 cold
holders have no record.

**Tests.** `TestOrphansOfAReturningNodeArePaced`, `TestOrphansFromBeforeARebuildTripTheBreaker`, `TestPacedOrphansTripNoBreakerAndRaiseNoLimit`.
