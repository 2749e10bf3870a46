# Requests that a later decision denied used the owner's rate

**Found by** a model tester.

**Symptom.** A key with a prefix repeated DeleteObjects outside it, a copy from another bucket, or a DELETE with a governance bypass. Each got `AccessDenied`, and the root key got `SlowDown`.
By reading, such a DeleteObjects was also billed, because its status is 200, and the document of a request with a deferred charge escaped the bandwidth limit.

**Cause.** The [charge](charge-after-the-grant.md) followed the first final grant of any action. Further decisions could follow that grant.

**Fix.** A request with further decisions is charged after the last one, by `finishAuthorization`. That charge includes the document, and frees the request's slots while it waits.
A request that ends as invalid before then is still charged, unless [the bucket's rules may deny its sender](invalid-documents-of-restricted-keys.md).

**Rejected.** A refund: the denied requests would hold their tokens meanwhile. A charge in the object service: each request would wait for tokens with its memory reserved.

**Cost.** The rate limit refuses such a request only after its document has arrived, and a copy only after one read of its source.

**What remains.** An operation that the stored state refuses has been charged: by Object Lock, by an existing object for an append-only key, or by the attributes of its upload. It is not billed.

**Tests.** `testChargeFollowsLastDecision` and `testDeferredChargeIncludesDocument`.
