# `verify` overwrote a report that appeared while it ran

**Found.** By a model tester, who moved another report to the `--report` path of a running verification.

**Cause.** The path was checked only at the start.

**Fix.** It is checked again just before the rename. After a refusal the partial report and the state remain.

**Rejected.** A hard link, which would also cover the instant between the check and the rename: some filesystems have none.
The lock on the partial report already excludes a second verification.

**Test.** `TestReportThatAppearsDuringVerificationIsNotOverwritten`.
