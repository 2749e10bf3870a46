# Denied calls of STS and IAM used the tenant's request rate

**Found by** a model tester. An expired key sent GetCallerIdentity and got 403, and the tenant's root key got `SlowDown`.

**Cause.** These calls were charged after the signature, but before the check of the key and of the action.

**Fix.** Each action has an authorization that precedes the charge. That also covers a session that asks for another, a foreign role, and IAM without a root key.

**Test.** `TestGateway/denied-query-rate`.
