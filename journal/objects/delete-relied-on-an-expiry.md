# A failback revived a deleted object whose marker a client had removed

**Found by** a model tester, at both sites.

**Symptom.** While the sites were apart, a rule removed the version below a delete marker or an overwrite, and a client then deleted that too. The failback exited with 0, and both sites served the first version. The fourth release did not.

**Cause.** The failback undid the expiry, but kept the DELETE that had relied on it.

**Fix.** Such an expiry is no longer undone silently. One of the new primary stands, because its records prove that its own write hid the version. One of the old site is a conflict if the version would be current. A second tester showed that the delete of any version must count, because an earlier failback can have put a marker above a version with a later date. Seeds 2376 and 2769 of the simulation showed that mirrored deletes, which the other site's clock dates, must not count.

**Rejected.** Applying the old site's expiry, which may have left the queue. Checking only the deletes that expose a version, which was built first, and missed a marker that had never arrived.

**Cost.** The operator must delete the version or overwrite the key, also if the deleted version was written after the expiry.

**Test.** `TestFailbackReportsExpiryThatADeleteHasFollowed`, `TestFailbackReportsExpiryBelowDeletedMarkerWithEarlierDate`, `TestWriteOfNewPrimaryEndsConflictWithExpiry` and `TestFailbackUndoesNoExpiryThatADeleteAtNewPrimaryHasFollowed`.
`TestSimulationWithDivergedHistories` accepted these results. It now requires that an adoption makes no version current that one site had removed and the other did not serve, and resolves only the two conflicts that prevent this.
