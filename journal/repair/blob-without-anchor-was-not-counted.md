# A cold blob without its anchor and fragments was not counted as lost

**Found by** a model, by reading.

**Symptom.** After the rebuild of a cold partition whose disks were all lost, `status` could say `ok` although cold-class objects of hot buckets were unreadable.

**Cause.** The hot survey left such a blob to the cold one, which starts from anchors and fragments, and so found no trace of it.

**Fix.** Once a cluster has had a rebuild or a restore, the repair of a hot partition reads the anchors of its objects. It surveys the blob of an absent anchor, and counts it
unless a fragment on the list lets the cold survey do so. The rebuild of a cold partition makes all hot surveys obsolete, as a restore does.

**Cost.** One batch read in each affected cold partition for each page of hot records. After a cold rebuild, `status` is `degraded` until the whole hot ring is surveyed.

**Tests.** `TestBlobWithoutAnchorAndFragmentsCountsAsLost`, `TestBlobWithoutAnchorIsCountedOnlyByItsColdPartition` and `TestColdRebuildEndsEvidenceOnHotPartitions`.
