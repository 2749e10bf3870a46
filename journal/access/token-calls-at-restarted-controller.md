# A restarted controller serves the token calls of a revoked administrator

**Found by** a model tester.

**Symptom.** After `credentials revoke`, all three controllers were killed and one was started. That administrator's `token list` succeeded.

**Cause.** A controller refuses callers by the catalog that it has applied. After a restart it applies the log behind its snapshot only once a leader commits, and a follower can lag.

**Not fixed.** No fix was tried. A confirmation by the leader, as for `token create`, would keep an administrator from revoking a leaked token while there is no majority.
The list holds no secret, and a restart ends that controller's tokens.

**Test.** `TestTokenCallsOfRevokedAdministratorAtRestartedController`, an expected failure.

**Closed since** by a [refusal](../objects/refusals-for-open-losses.md), and its test asserts that.
