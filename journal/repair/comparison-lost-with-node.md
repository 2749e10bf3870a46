# An overdue comparison was lost with its node

**Found** by a model, by reading, and shown in the simulation. A weekly slot passed during an outage, a survey with another cause ended, and the first
primary's node was lost. The partition's records were not compared for another week.

**Cause.** The controllers stored only the time of the last survey. After a later survey, only a flag on one node showed that the comparison was due.

**Fix.** From cluster version 3, a `Survey` has `ComparedAt`, which later surveys keep and only the report `SurveyRecordsCompared` advances. A comparison is due
if a slot has passed since then. The daemon repeats the report until the controllers show it, and does not repeat the comparison while they are down.

**Cost.** One report and commit of the controllers for each partition and week, and 8 bytes for each partition. A daemon that restarts before its report
compares again, and so does each that owned the partition while the comparison was overdue.

**Failed attempt.** See [the earlier entry](overdue-comparisons.md). A [restore of the controllers](comparison-lost-in-restore.md) still discarded the time.

**Tests.** `TestOverdueComparisonSurvivesLossOfItsNode`, which now requests its survey instead of editing the controllers' table, and
`TestComparisonIsReportedOnceFromClusterVersion3`. On five real nodes with 8,192 partitions, a slot passed during an outage and the first primary then lost
its disk. The comparison was reported once, 39 s after that loss.
