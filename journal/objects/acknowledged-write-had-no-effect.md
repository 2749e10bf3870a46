# An undone failover revived a version whose expiry was deferred

**Found by** a model tester.

**Symptom.** A version and its delete marker expired during an outage. The replica deferred the version's expiry, and never had the marker. After a failover there and its `failback --stay-replica`, both sites served the version.

**Cause.** The replica had acknowledged the expired marker, so the primary assumed that a client there had deleted it.

**Fix.** The version is a conflict until such a DELETE has arrived.

**Rejected.** Withholding the acknowledgment while a deletion is deferred. A later event of the key takes the other queue, and would be acknowledged.

**Cost.** If a client there has deleted the write, and the backfill precedes that DELETE, the failback needs a repetition.

**Test.** `TestAdoptionReportsVersionWhoseExpiryTheReplicaHasDeferred`.
