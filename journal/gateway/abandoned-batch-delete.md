# An abandoned DeleteObjects deleted paged versions

**Found by** a model tester, who paused a gateway.

**Symptom.** 30 s after its client had closed the connection, the request deleted 195 of a key's 200 versions.

**Cause.** The deletions of paged versions share one update, whose `jointAuthorizer` did not implement `Cancelable`.

**Fix.** It does now. No other write replaces its request's authorizer.

**Test.** `TestCanceledDeleteManyKeepsPagedVersions`. The tester's script now keeps all 200 versions.
