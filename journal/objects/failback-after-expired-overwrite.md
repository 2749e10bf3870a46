# A failback mishandled an overwrite that had expired before it arrived

**Found by** a model tester.

**Symptom.** The old site had overwritten a key, and expired that write. The failback succeeded, and made the overwritten version current at both sites if it was not due. If it was, the failback removed it although a client of the new primary had changed its tags.

**Cause.** The expiries of such a key apply at the new primary, but its markers were declined, and nothing compared the tags.

**Fix.** Both are conflicts. The key's deletions stay queued meanwhile.

A second tester broke the first version twice. It checked the version that was current before the deletions of the message, and now checks the one after them. The other case has [its own entry](deferred-expiry-of-a-deleted-key.md).

**Rejected.** Adopting the marker. The backfill of an adoption reads a listing, which does not show the expired write, and declines markers concurrently.

**Cost.** The failback fails until a client deletes the version or writes the key, or the operator accepts the difference. Its first step does not list these conflicts.

**Test.** `TestFailbackReportsCurrentVersionThatAnExpiredWriteHasReplaced`, `TestFailbackAppliesNoExpiryToRetaggedVersion` and `TestFailbackReportsVersionThatTheDeletesOfAMissedWriteExpose`.
