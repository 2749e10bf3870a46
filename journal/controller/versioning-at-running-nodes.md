# A node that ran through a forced restore destroyed a null version

**Found by** a model tester.

**Symptom.** All nodes were paused while the controllers were restored from a backup before PutBucketVersioning. After they resumed, one write in four runs replaced a null version. The tester could not repeat that.

**Cause.** Only a starting device waits until the catalog has its evidence. A running node publishes the restored catalog, and reports afterwards.

**Fix.** The node remembers each bucket that it has seen with versioning. Its coordinators apply that to an unconfirmed bucket without any, as they do for a key with version IDs.

**Rejected.** Withholding the restored catalog until the report. The snapshot of a leader can precede it, so the follower would need a second way to catch up.

**Cost.** None.

**Test.** `TestEarlierCatalogOverridesLostVersioning`. On real processes whose report was delayed by 1 s, 3,740 null versions were destroyed without the fix, and none with it.
