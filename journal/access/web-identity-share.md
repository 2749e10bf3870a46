# Unsigned downloads made a gateway refuse valid ID tokens

**Found by** a model tester.

**Symptom.** 3,600 connections read a public bucket with a rate limit. That gateway answered `SlowDown` to 50 of 53 valid AssumeRoleWithWebIdentity calls of the bucket's tenant.

**Cause.** The fix for a silent identity provider admitted those calls under the account of the tenant's unsigned requests. No release had that.

**Fix.** They have an unsigned account of their own for each tenant.

**Cost.** None.

**Test.** `testSilentProvider` fills each of the two accounts in turn.
