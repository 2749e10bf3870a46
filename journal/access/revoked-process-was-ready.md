# A revoked gateway or node was ready

**Found by** a model tester, by reading. On real processes, a revoked gateway answered `/-/ready` with 200 on `metrics_address`.
One that was cut off during its revocation also did so on `s3_address`, while its requests got 503.

**Cause.** Only the check on `s3_address` looked for the revocation, and only in the cached catalog. The controllers send no catalog to a revoked process.

**Fix.** Both addresses use one check. It also fails from the controllers' refusal of a poll until a poll succeeds.

**Cost.** A node whose revocation was canceled is not ready while there is no leader and a controller without the cancellation refuses it.

**Tests.** `TestRevokedProcessesAreNotReady` and `TestRefusalLastsUntilPollSucceeds`.
