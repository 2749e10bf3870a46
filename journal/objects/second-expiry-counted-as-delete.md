# A version that both sites had expired counted as deleted

**Found by** a model tester, on real clusters.

**Symptom.** After a restore and a second expiry, a failback could not return the version, and blamed a client.

**Cause.** The entry of a mirrored expiry outlasts a restore, and counted as a delete once a local expiry joined it.

**Fix.** No expiry counts as a delete.

**Cost.** A conditional DELETE of such an absent version is refused, because the version may return.

**Test.** `TestFailbackUndoesSecondExpiryOfRestoredVersion`.
