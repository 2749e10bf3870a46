# Retried writes kept the only rebuilt primary from recovering

**Found by** seed 90 of `TestRebuildSimulation`, under the schedule of the [rejected digest](silent-record-loss-without-other-primaries.md). No digest was verified in that run.

**Symptom.** The partition answered 503 for as long as clients wrote to it.

**Cause.** The active voters were a quorum, but their primaries had missed the rebuild. Only a restarted primary had its checkpoint, so its recovery needed a ballot from all voters.
Each retried write won a higher ballot from the active quorum. That ballot could serve nothing, because of read rule 1, but it ended the recovery.

**Fix.** If the quorum of a pre-vote fails that rule, the primary asks all voters. It starts no ballot while the active ones still fail it and another is recovering.

**Cost.** Such a pre-vote takes a second round of statuses. Others are unchanged.

**Test.** `TestRetriedWritesDoNotPreemptRecoveryOfOnlyRebuiltPrimary`. The seed passes too. It was not run on real processes.
