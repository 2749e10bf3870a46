# A time step voided the retention of an open upload, and two restores any retention

**Found by** a model tester, on real processes, with the controllers' clocks 3 days ahead and `time step 72h`. A version with 2 days of COMPLIANCE retention could be
deleted if its upload was open during the step. So could any version after a restore of a backup from before the step, and then of one from after it.

**Cause.** A retention excluded only the gaps after its version's commit. A restore took the time of the backup, and the gaps of the nodes' catalog.

**Fix.** The gaps count from the request that set the date. Reading the other stored dates showed two more cases, which are fixed too: an imported version
with a date in the future, and a new retention on such a version after a restore. A restore records as a gap whatever time the restored catalog's own history had not reached.
Every retention also waits for the controllers' wall clocks.

**Rejected.** Refusing the completion of an upload whose date has passed: a longer retention would still have lost the size of the step.

**Cost.** Wall clocks that are behind prolong a retention. An edit of a version in a page does not store its start, so only the wall clocks protect that one case.

**Tests.** `TestStepDuringUploadShortensNoRetention`, `TestStepShortensNoRetentionOfVersionFromTheFuture`, `TestRetentionAwaitsReferenceTime` and
`TestRestoreRecordsClusterTimeOfAnotherHistoryAsGap`.
