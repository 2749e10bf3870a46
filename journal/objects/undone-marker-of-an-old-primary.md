# A restore left an old primary's expiry marker at the replica

**Found by** a model tester, on real clusters.

**Symptom.** After `trash restore --undelete` at both sites, the replica answered 404, and a backfill only reported the marker.

**Cause.** The fourth release does not say that a marker is an expiry's, so the replica's restore kept it. The primary's restore left no evidence for a backfill.

**Fix.** The primary's mark lists each marker that a restore undoes, with a cause that its 404 reports. The backfill then removes it.

**Failed attempt.** The first form listed only the markers that were present, and the tester's had expired too.

**Cost.** The replica needs a backfill after the restore. A restore by the fourth release left no record, so its markers need a DELETE at the primary.

**Test.** `TestBackfillRemovesMarkerThatThePrimaryHasUndone` and `TestRestoreProvesRemovalOfMarkerThatHadExpiredToo`.
