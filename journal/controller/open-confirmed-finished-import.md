# Open: confirming a finished import revives deleted objects

**Found by** the model that [suspended restored orders](restored-orders.md). Another model reproduced it on a simulated cluster, by reopening a finished import.

**Symptom.** The backup has an open import, which was finished later. After an unconfirmed restore and `controller confirm`, a run brings back what clients have deleted since `finish`.

**Cause.** Only the lost catalog knew of `finish`, and a DELETE after it leaves no mark. The command warns, which is no fix.

**Not attempted.** `finish` could be stored in the import's progress record on the nodes, which a restore does not lose.

**Test.** `TestReopenedImportRevivesNothing`, expected to fail.
