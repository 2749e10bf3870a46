# A deferred expiry confirmed the tag edit before it

**Found by** a model tester, in the first form of [the conflict of a retagged expiry](retagged-expiry-of-the-old-site.md).

**Symptom.** After paused removals at the replica and a failover, the failback revived the version with its earlier tags.

**Cause.** Only the deletion had failed, so the sender acknowledged the edit.

**Fix.** A replica also reports the key as incomplete while it holds such a version.

**Cost.** That key is deferred once, even if its expiry applies in the same message.

**Test.** `TestDeferredExpiryLeavesItsTagEditUnconfirmed`.
