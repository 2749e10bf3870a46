# A revoked gateway or node answered writes with 500

**Found by** a model tester. After `credentials revoke`, PUT, DELETE and CreateMultipartUpload through that gateway got `InternalError`, and GET got 503.

**Cause.** Every refusal by a peer (`rpc.CodeForbidden`) counted as a bug. A revocation, an outdated executable and a certificate that a restore has voided have that code too.

**Fix.** It maps to 503 `ServiceUnavailable`. On real processes, a revoked gateway now gives that answer to all four requests.

**Rejected.** `SlowDown` promises that the write has no effect, but an earlier attempt may have preceded the revocation. A new code would need a gate, and the clients of the controllers rely on this one.

**Cost.** A request with the wrong role, which is a bug, gets 503 too. The simulation still reports it, by its message, and the test of a removal by a gateway now checks that message.

**Tests.** `TestRefusalOfRevokedProcessIsUnavailability` and `TestUnknownOutcomeIsNotSlowDown`.
