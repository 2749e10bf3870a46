# Confirming a restored import that had been finished revived deleted objects

**Found by** the model that [suspended restored orders](restored-orders.md). Another model reproduced it on real processes.

**Symptom.** The backup has an open import, which was finished later. After an unconfirmed restore and `controller confirm`, a run brought back what clients had deleted since `finish`.

**Cause.** Only the lost catalog knew of `finish`, and a DELETE after it leaves no mark.

**Fix.** Every device stores that an import or link has ended. Before a device starts, its node reports what the catalog lacks, and the controllers end that import again.
An aborted link passes its ID to the next one, so the evidence also names the link's marks.

**Rejected.** The progress record: it has three to five holders, is lost with its partition, and cannot tell the controllers.

**Cost.** One key on each device for each ended import. The devices write it within milliseconds of the change, but `finish` does not wait for them.
An import that ended before cluster version 5 is recorded at the activation.

**Tests.** `TestSimulationWithOldBackups`, which now confirms the import, `TestEvidenceRepeatsLostChanges` and `TestEvidenceOfAbortedLinkEndsNoLaterOne`.
They replace `TestReopenedImportRevivesNothing`, which reopened the import in the catalog directly.
