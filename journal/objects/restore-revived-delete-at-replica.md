# A restore of the trash revived a deleted object at the replica

**Found by** a model tester, on real clusters. The fourth release has it too.

**Symptom.** During an outage of the link, a client's delete marker and the version below it expired. After a restore at both sites, the replica served that version.

**Cause.** The marker had never arrived, so the replica's trash held the version as one that had been current.

**Fix.** A rule removes only noncurrent versions, so the replica trashes each such version as noncurrent. A backfill then [fetches](restored-version-never-replicated.md) the primary's restored history.

**Cost.** At first it also [skipped other expiries](restore-at-replica-skipped-expiries.md).

**Test.** `TestRestoreRevivesNoVersionWhoseMarkerHasNeverArrived`.
