# Open: a time step ends the retention of a paged version from the future

**Found by** the model that [fixed the other cases](retention-across-time-steps.md), by reading. Another model reproduced it on the state machine.

**Symptom.** A version is written while cluster time is 40 days ahead, and moves to a page. A restore takes cluster time back, and a client sets 30 days of COMPLIANCE retention.
After a step to the wrong clocks, a DELETE succeeds at once. No `time step` should shorten a lock.

**Cause.** The coordinator stores the start of a retention in the descriptor (`startLockBy`). The gateway writes an edited page itself, without that start, so the gap before the version's timestamp counts.

**Not attempted.** The gateway could store the start in the replacement page, and the coordinator check it against its cluster time.

**Test.** `TestStepShortensNoRetentionOfPagedVersion`, expected to fail.
