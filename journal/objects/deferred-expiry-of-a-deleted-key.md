# A failback revived deleted keys whose expiries had been deferred

**Found by** a model tester.

**Symptom.** Clients deleted 1,500 keys during an outage, and a rule removed their versions and markers. The other site's removals were paused for a while. After the failback both sites served 730 of the keys.

**Cause.** A primary applies the old site's expiries only if their last write has never arrived. The expiry of that absent marker needs no permit, entered the mark first, and made the write count as known. The deferred expiry of the version was then ignored.

**Fix.** The mark's entry states that the version was absent, and the write stays missed for every expiry before a client or a restore removes a version that hid it at its expiry. A restore uses the same entry, so it no longer removes this site's marker above a version that such a write has replaced.

**Rejected.** Making the marker's expiry wait at the primary. The tester bypassed that rule twice: before the failover, and below an earlier marker. Taking the delete of any later version for an undelete also revived keys, and so did letting it cancel the expiries before it. A third tester showed that this rule, applied to this site's own deletes, removed an undeleted version and mistook a temporary one. Those now count only for a version of the other site, and without a clock. It also showed that the restore missed a write that had expired before the marker, and took the repeated expiry of a null version for one. A fourth showed that the restore then ignored an undelete. A failback now [reports a conflict](unproven-expiry-after-missed-write.md) in place of that inference.

**Cost.** Such a restore needs `--undelete`.

**Test.** `TestFailbackAppliesExpiryThatTheReplicaHasDeferred`, `TestWriteStaysMissedAfterItsExpiry`, `TestOnlyImportedMarkerEndsMissedWriteAtThisSite`, `TestRepeatedExpiryOfNullVersionIsNoMissedWrite`, `TestRestoreUndoesExpiryOfVersionThatWasUndeletedAfterAMissedWrite` and `TestRestoreKeepsOwnMarkerAboveVersionThatAMissedWriteHasReplaced`.
