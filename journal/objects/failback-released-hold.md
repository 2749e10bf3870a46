# A failback released the hold of the old primary

**Found by** a model that reviewed the code.

**Symptom.** A hold that the old primary had acknowledged after a failover was OFF at both sites after the failback.

**Cause.** An adopting primary ignored the other site's edits, and the old primary's backfill then copied OFF.

**Fix.** An adoption merges locks. It takes ON and later dates, and never OFF. It takes tags unless its own clients have changed them.

**Cost.** An adoption reads the metadata of each version. A hold that was released at only one of the two primaries returns, and so does a shortened retention.

**Test.** `TestPrimaryAdoptsNoReleaseOfLegalHold`, `TestSimulationWithLocksAndUnreadableVersions`.
