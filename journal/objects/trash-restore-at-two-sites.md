# A restore of the trash did not fit replication

**Found by** model testers.

**Symptom.** A restore left an expiry's marker at the replica, and a planned switch hid the object again. After a purge and a new link, it stored a version twice. A version from a trash older
than the link showed `COMPLETED`. At the replica it revived what clients had deleted.

**Cause.** The replica stored neither the origin of a marker nor the reason of a removal. The plan assumed that a trashed version cannot return in another way. Only the mark showed that a version was restored.

**Fix.** The replica stores the primary's trash entries, and a restore marks the markers that it removes. The plan skips an entry whose ID is present or has a later entry.
A restored version names the link in a field that was unused. A mirrored DELETE counts as a client's, [also after a failover during a trip](restore-guessed-intent-of-deletes.md).

**Cost.** Other mirrored deletes need `--undelete`, including the expiries that an earlier release has mirrored.

**Test.** `TestRestoreUndoesExpiryAtBothSites`, `TestRestoreAtReplicaSkipsExpiredVersionThatClientHasDeleted`, `TestRestoreLeavesMirroredDeletesAndKnowsFailoverDuringTrip`, `TestRestoreAfterPurgeAndNewLinkDoublesNoVersion` and `TestVersionRestoredFromTrashOlderThanLinkHasFailed`.
