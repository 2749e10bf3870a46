# A restarted daemon forgot its overdue comparisons

**Found.** By a model's reading of the code. In the simulation, a partition that lacked a primary in its slot was not compared after a restart of the daemon.

**Cause.** The list was only in memory.

**Fix.** From cluster version 3, a flag in the repair progress stores it on the node.

**Cost.** Two small commits for each partition and week.

**Failed attempt.** A slot that began while no daemon ran was [fixed later](comparison-slot-without-daemon.md). Treating the current slot as due at
each start, whether compared at once or one slot later, failed three or four of the daemon's tests, with extra requests or late checkpoints.

**Test.** `TestOverdueComparisonSurvivesRestartOfDaemon`.
