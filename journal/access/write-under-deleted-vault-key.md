# Writes were acknowledged under a Vault key that was gone

**Found by** a model tester. After a key was deleted and created again under its name, PUTs got 200, and no other gateway could read them.

**Cause.** A gateway [reuses a wrapping key for 5 minutes](key-service.md) without asking Vault. An open upload kept its key for its whole life, and its completion never asked.

**Fix.** Directly before the commit of a PUT, copy, part, completion or new upload, Vault decrypts the wrapping key again. A write shares only a request that has not yet been sent.
A refusal evicts the key, so the retry gets a new one. A shorter cache was rejected, because any lifetime loses writes.

**Cost.** One round trip to Vault for each such write, with at most 16 in progress at a gateway. Writes with a cached key no longer succeed while Vault is down,
and a gateway without `vault_url` no longer completes an SSE-KMS upload.

**Tests.** `TestKeyService` in `internal/service/s3` and, with a real Vault, in `test/clients`; `TestVerificationSharesNoEarlierRequest`.
