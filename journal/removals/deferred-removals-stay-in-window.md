# Removals before a deferral counted for two windows

**Found by** a model, by reading. It was shown only in the controllers' state machine, because the window is fixed at an hour of cluster time without gaps.

**How it showed.** With a limit of 10,000, an expiry removed 5,000 objects and then waited for 5,000 paced orphans. 95 minutes later, 6,000 removals tripped the breaker.

**Cause.** Each deferral moved the window's counts to its newest interval, so they counted against all work for up to 130 minutes. The move let a mistaken rule
that alternates with paced orphans trip the breaker.

**Fix.** From cluster version 5 the counts leave the window on time. A breaker keeps their sum, and the bucket and class of each deferred request. The sum counts only against
those, until they have sent no request for two intervals, and against paced orphans. Without the deferral, such a backlog would have shared a window with the earlier removals.

**Failed attempt.** Without any such sum, paced orphans precede the deferred rule again, and `TestPacedOrphansTripNoBreakerAndRaiseNoLimit` fails.

**Rejected.** Only giving the deferred work priority over the orphans: a mistake would remove up to two limits before its trip.

**Cost.** New work of the same bucket and class that directly follows the backlog counts as a part of it. A mistake that pauses for over 10 minutes, or reaches a bucket that was not deferred, gets the ordinary hourly limit.

**Tests.** `TestDeferredRemovalsLeaveTheWindowOnTime` and the others of its file.
