# A backfill made a replica serve an overwritten version

**Found by** a model tester, in the first form of [the removal of undone markers](undone-marker-of-an-old-primary.md).

**Cause.** A marker could go if the primary listed the version below it, although it also listed a newer one that the replica lacked.

**Fix.** The marker stays until the primary's newest version has arrived. The backfill now also [fetches a restored one](restored-version-never-replicated.md).

**Cost.** The deletion of a marker can wait for an unreadable version.

**Test.** `TestReplicaKeepsMarkerUntilTheVersionBelowItHasArrived`.
