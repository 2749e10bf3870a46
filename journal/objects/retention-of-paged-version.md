# A time step ended the retention of a paged version from the future

**Found by** the model that [fixed the other cases](retention-across-time-steps.md), by reading. Another model reproduced it on the state machine.

**Symptom.** A version is written while cluster time is 40 days ahead, and moves to a page. A restore takes cluster time back, and a client sets 30 days of COMPLIANCE retention.
After a step to the wrong clocks, a DELETE succeeded at once.

**Cause.** The coordinator stores the start of a retention in the descriptor. The gateway writes an edited page itself, and did so without that start, so the gap before the version's timestamp counted.

**Fix.** The refusal that asks for the page states the coordinator's cluster time. The gateway stores that start in the replacement page, and the coordinator refuses one that is too late.

**Rejected.** The gateway's own cluster time: one that has kept running through the restore still holds the later value.

**Cost.** One field in a refusal, from cluster version 5. No further request.

**Tests.** `TestStepShortensNoRetentionOfPagedVersion` and `TestReplacementPageStoresStartOfRetention`.
