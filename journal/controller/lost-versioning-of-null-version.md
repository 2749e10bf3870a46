# After a restore had lost the versioning, a PUT replaced a key's only version

**Found by** the model that [let records prove their versioning](../objects/lost-bucket-configuration.md). Another model reproduced it on real processes.

**Symptom.** A bucket gets an object, a backup is taken, and versioning is enabled. After a restore without the nodes' catalogs, a PUT destroyed that null version.

**Cause.** Only a version ID showed that a key is versioned, and this key had none.

**Fix.** Every device stores that a bucket has had versioning enabled, like [the end of an import](finished-import-after-restore.md). The controllers enable it again before
the first such device starts. A restored suspension, which may have ended, applies to no key until it is confirmed.

**Rejected.** Treating every unconfirmed bucket as versioned: an unversioned one would keep the objects that its clients delete. Moving the replaced version to the trash: a key
has one null version, so it could not return.

**Cost.** One key on each device for each bucket that was ever versioned, and a pass over the catalog's buckets for each revision. A bucket that was enabled and then suspended after the backup returns as enabled.

**Tests.** `TestSimulationWithOldBackups`, which now checks a key with one version, `TestEvidenceRepeatsLostChanges` and `TestRestoredSuspensionReplacesNoOnlyNullVersion`.
They replace `TestNullVersionOutlastsLostVersioning`, which edited the catalog directly.
