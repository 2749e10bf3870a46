# A failback took the fourth release's expiries for deletes

**Found by** a model tester, with real clusters that it upgraded during a failover.

**Symptom.** The old site's current version was trashed at both sites, with exit status 0. In the other direction, a DELETE whose marker had expired was undone, and the failback could never succeed.

**Cause.** A mark of 98c747e1 does not say why a version is gone, and such an entry counted as a client's delete.

**Fix.** The reader of a key completes those entries from the trash, unless a client has deleted the version since. If the trash no longer reaches back that far, the old site's current version is a conflict.

Before cluster version 5, a mirrored removal gets no client as its cause, because a node of that release does not state an expiry.

**Rejected.** Sending such expiries as deletes, as that release did, would trash the new primary's current version.

**Cost.** A key with such an entry has its trash read with each change. Without the trash, a failback can need `--accept-differences`.

**Test.** `TestFailbackUndoesExpiryOfFourthRelease`, `TestFailbackKeepsDeleteWhoseMarkerTheFourthReleaseHasExpired` and `TestFailbackReportsRemovalOfUnknownCause`.
