# Invalid retention and legal-hold documents escape the rate limits

**Open.** No fix was tried.

**Found by** a model, after the fix for [restricted keys](invalid-documents-of-restricted-keys.md).

**Symptom.** If a bucket's policy applies to a key, its invalid PutObjectRetention and PutObjectLegalHold documents get 400 and use no rate,
even if the policy permits the action without a condition. Its valid documents get 503 at the limit.

**Cause.** The decision waits for the document, because a condition could name its values. `chargeInvalidRequest` skips a request whose decision
the bucket's rules have deferred, so that a denied sender cannot use the owner's rate.

**Test.** `testInvalidLockDocumentsUnderPolicyAreCharged` is expected to fail.
