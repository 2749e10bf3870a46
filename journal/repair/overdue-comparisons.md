# A restarted daemon forgot its overdue comparisons

**Found.** By a model's reading of the code. In the simulation, a partition that lacked a primary in its slot was not compared after a restart of the daemon.

**Cause.** The list was only in memory.

**Fix.** From cluster version 3, a flag in the repair progress stores it on the node.

**Cost.** Two small commits for each partition and week.

**Failed attempt.** A slot that began while no daemon ran was [fixed later](comparison-slot-without-daemon.md). Treating the current slot as due at
each start, whether compared at once or one slot later, failed three or four of the daemon's tests, with extra requests or late checkpoints.

**Test.** `TestOverdueComparisonSurvivesRestartOfDaemon`.

**Remainder.** The flag is lost with its node, which was [fixed later](comparison-lost-with-node.md). A model first tried making the comparison due in `updateOwned` for each newly owned partition.
That removed the test's symptom, and the daemon's other short tests passed. It was not kept: every down mark and return would compare all records of the partitions that change owner,
at an unmeasured cost, and an emptied disk or a daemon that starts as the new owner would still lose the flag.
