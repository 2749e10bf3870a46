# After the upgrade, status was ok although a dropped bucket lacked copies

**Found by** a model tester, on real processes. Under the fourth release, a restore dropped a bucket and two nodes were removed.

**Symptom.** At cluster version 5, `status` confirmed full redundancy, and `verify` found 34 of 60 objects degraded.

**Cause.** That version [repairs dropped buckets](copies-of-dropped-bucket.md), but the surveys that had omitted them stayed valid, so no scan started.

**Fix.** Its activation refutes all surveys of a cluster that has ever been restored.

**Cost.** Such a cluster is not `ok` until each partition has been surveyed once more.

**Test.** `TestActivationRefutesSurveysThatOmitDroppedBuckets`.
