# One tenant's silent identity provider refused other tenants

**Found by** a model tester. 3,300 calls of AssumeRoleWithWebIdentity waited for one provider, and the gateway refused other tenants' calls and new keys.

**Cause.** All such calls shared the account of anonymous requests, and nothing bounded the waiters of a provider.

**Fix.** They count as unsigned requests of the role's tenant, and at most 256 of one tenant wait for one provider. In the reproduction every probe now gets its usual answer.

**Cost.** A larger burst gets 503 while the gateway fetches the provider's keys.

**Test.** `TestGateway/silent-provider`.
