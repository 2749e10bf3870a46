# A failback served a deleted version that a lock kept

**Found by** a model tester, by reading. A model developer reproduced it on real processes.

**Symptom.** A client of the old site released a hold, and deleted the version and the marker above it. The new primary still had the hold, so it deferred the first delete and applied the second. The failback failed, and left the version current.

**Cause.** Only a replica let a marker wait above a version that the other site had removed.

**Fix.** A primary does so too, except above an expiry that the failback undoes. The delete of a version waits there like that of a marker: seed 1561 of the simulation showed that the deletes of two sites together can expose an expired version.

**Cost.** The marker's delete waits as long as the version's.

**Test.** `TestAdoptionKeepsMarkerAboveLockedDeletedVersion`, `TestAdoptedDeleteExposesNoVersionThatWasCurrentAtNeitherSite` and `TestFailbackUndoesExpiryThatHasFollowedAnUndelete`.
