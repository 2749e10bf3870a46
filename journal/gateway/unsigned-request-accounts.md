# Public downloads of one tenant excluded those of others

A model tester downloaded one public cold object on 70 slow connections. Another tenant's public object got `SlowDown`.

**Cause.** All unsigned requests shared one admission account.

**Fix.** Those to each owner's buckets have their own.

**Cost.** None.

**Test.** `TestGateway/unsigned-accounts`.
