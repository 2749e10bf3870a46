# A silent Vault made a gateway refuse unrelated requests

**Found by** a model tester. With Vault paused and 160 SSE-KMS reads per second, the tenant's HEADs, listings and deletes got 503, and those reads took 10 s.

**Cause.** Each read waited 5 s for Vault while it held its admission slots. The gateway took that for an overload of the nodes.

**Fix.** A request frees its slots while it waits for Vault, and acquires them again afterwards. At most 512 requests wait, or 8 after a timeout,
so they cannot use up the tenant's requests or, for long, its memory. A wait ends after 5 s, whichever requests it shares.

**Cost.** In an overload, a request that needs Vault queues for slots twice. A wait does not end early when its client leaves.

**Tests.** `TestKeyService/waiting-requests` and `TestWaitersOfSilentVaultAreBounded`.
