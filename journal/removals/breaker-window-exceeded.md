# An hour's removals exceeded the breaker's limit

**Found by** a model, by reading; the docs had stated both cases as exceptions. On real processes with a limit of 1,000, one rule expired 900 objects
before midnight and another 1,700 just after it.

**Cause.** Scheduled expiry ignored paced orphans and the previous day's expiry in its window. That expiry also doubled the new day's limit at once.

**Fix.** From cluster version 3, everything in the window counts. A permit that exceeds the limit only because of those two is refused without a trip,
because a returning node and a steady rule that was delayed until the evening are ordinary. Paced orphans also wait for scheduled expiry, so they
cannot starve it. The same run now stays at 900 removals, and trips nothing.

The opposite mistake is fixed too: a count that already reflected the day's expiry lowered the daily limit, and tripped it early.

**Cost.** Expiry near its limit can wait 65 minutes.

**Rejected.** Counting earlier days if `lifecycle-day` is no longer than the window. A steady rule would then wait, become a backlog, and trip the breaker.

**Tests.** `TestPacedOrphansAndScheduledExpiryShareOneLimit`, `TestWindowAcrossMidnightHasOneLimit`, `TestScheduledExpiryDoesNotLowerDailyLimit`.
The `returning-node` scenario scales the limit with its object count, and `TestScenarios` requires that it reaches the pacing.
