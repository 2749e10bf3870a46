# A backfill released the holds that the primary had lost

**Found by** a model tester.

**Symptom.** A `partition rebuild` returned the primary to records from before their legal holds. The gap started a backfill, which released those holds at the replica without a finding.

**Cause.** The replica took any status OFF of the primary for a release.

**Fix.** It releases a hold only while the primary's record lists an unconfirmed release, which a response header states. A second tester showed that any edit of the lock, such as a retention, is too little evidence. Otherwise the version is `different`.

**Cost.** A link from before cluster version 5 has no such evidence, and follows the primary as before. Tags follow it too, because an accepted conflict needs that.

**Test.** `TestReplicaReleasesHoldOnlyForUnconfirmedEdit` and `TestOnlyReleaseOfHoldIsUnconfirmed`. `TestBackfillRepeatsLostReleaseOfHold` shows that a release whose event is lost still arrives.
