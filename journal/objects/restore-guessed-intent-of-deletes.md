# A restore guessed whether mirrored deletes had been intended

**Found by** a model tester as a lead, which a model developer reproduced on real processes.

**Symptom.** After a failover while another bucket had tripped the breaker, a plain `trash restore` revived what clients had deleted. After unintended deletes, a failover and a `link` to an empty bucket, it restored nothing. Both exited with 0.

**Cause.** A failover during a trip counted as proof that the deletes were unintended, and a new link forgot that failover.

**Fix.** No record shows an intent, so only `--undelete` undoes a mirrored delete. After a failover during a trip, a restore that leaves versions fails and says so, which keeps the earlier runbook from ending in a silent loss. A new link keeps `Link.TrippedAt`.

**Rejected.** Recording which bucket has tripped the breaker. One mistake can span several buckets.

**Cost.** That runbook needs `--undelete`, which also returns the expired versions that clients have deleted since, or below a marker that never arrived. If the deletes were intended, the command does its work and still fails until the breaker is reset.

**Test.** `TestRestoreAfterFailoverDuringTripNeedsUndelete` and `TestRestoreLeavesMirroredDeletesAndKnowsFailoverDuringTrip`.
