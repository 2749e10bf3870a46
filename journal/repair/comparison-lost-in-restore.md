# A restore postponed a comparison that was due

**Found by** a model, by reading, and shown in the simulation. If a partition's weekly slot had passed before a restore of the controllers, its records were not compared for another week.

**Cause.** A restore discarded the surveys, which also hold the time of the last comparison. So did the recovery from a rollback, and that of a dropped bucket.

**Fix.** All three keep that time, and discard only the evidence. A partition without a survey counts from the cluster time of the old state. The rollback does so from cluster version 5.

**Cost.** A restore repeats the comparisons since its backup, which are all of them if that is a week old. They are throttled like any other.

**Tests.** `TestRestoreAndRollbackKeepOnlyComparisonTimes` and `TestOverdueComparisonSurvivesRestoreOfControllers`. It was not run on real processes.
