# A failed read of the usage disabled a quota

A model tester deleted empty buckets of a tenant that was above its quota. One PUT to another bucket got 503, and the following ones got 200.

**Cause.** The deleted bucket failed the whole sum, and the estimate then counted as fresh although it was zero or old.

**Fix.** A deleted bucket counts as empty. Another failure is cached for 2 s in place of the estimate.

**Cost.** Writes under a quota get 503 while a listing shard in its scope is unavailable.

**Test.** `TestGateway/usage-failures`.
