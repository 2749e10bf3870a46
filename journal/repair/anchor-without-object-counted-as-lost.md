# After a rebuild, `status` counted lost objects that did not exist

**Found by** a model tester, who emptied 12 of 14 disks, rebuilt all partitions and deleted every key. `verify` found no object, and `status` stayed critical with 78 lost ones until `orphan-age`.

**Cause.** An anchor had outlasted the record of its object, and the cold survey counted its lost blob.

**Fix.** Once a cluster has had a rebuild or a restore, the survey reads the object of such an anchor, and counts the blob unless that record shows no reference. A blob that can be repaired still is.

**Cost.** One read for each object with a lost anchored blob. No attempt failed.

**Test.** `TestLostBlobOfAnchorCountsOnlyWhileAnObjectReferencesIt`. The tester's reproduction now ends with `ok`.
