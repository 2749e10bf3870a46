# A backfill exposed a locked version that the primary has expired

**Found by** a model tester of the fix that lets such a delete wait.

**Symptom.** Both sites had a version with a legal hold, and a newer one. During an outage the primary released the hold and expired the first, and a client deleted the second.
That delete waited at the replica, but `replication backfill` applied it. The replica then served the first version, and a failover that was undone returned it to the primary, with status 0.
If a client has deleted both, the replica serves the locked one without any backfill, and the primary never gets it back.

**Cause.** `CheckDeletionOrder` lets a client's delete wait only if the primary reports an expired write, and `fetchDeletions` reports none.

**No fix was tried.** It was found too late for another tester, in code where most fixes had caused a new bug. The tester suggests that every deletion waits at a replica if it would expose a version that the primary lacks, as in a failback.

**Test.** `TestBackfillKeepsDeletedVersionAboveLockedExpiredOne` expects the failure. The case of two deletes has no test.

**Closed since** by a [refusal](../objects/refusals-for-open-losses.md), and its test asserts that.
