# Removals before a deferral count for two windows (open)

**Found by** a model, by reading. It was shown only in the controllers' state machine.

**How it showed.** With a limit of 10,000, an expiry removed 5,000 objects and then waited for 5,000 paced orphans. 95 minutes later, 6,000 removals tripped the breaker.

**Cause.** Each deferral moves the window's counts to its newest interval, so they stay for up to 130 minutes.

**Why it stays.** Otherwise the counts leave the window while the work waits, and a mistaken rule that alternates with paced orphans never trips the breaker.
The controllers cannot tell such a rule from new work. An early trip removes nothing.

**Failed attempt.** Without the move this case passes, but paced orphans precede the deferred rule again, and `TestPacedOrphansTripNoBreakerAndRaiseNoLimit` fails.

**Test.** `TestDeferredRemovalsLeaveTheWindowOnTime`, expected to fail.
