# A dropped bucket returned without its versioning for a moment

**Found by** a model tester.

**Symptom.** Clients repeated a PUT or DELETE while `bucket recover` ran. 12 and 32 of 80 such writes destroyed the null version of a key in a bucket that had had versioning enabled.

**Cause.** The nodes reported the versioning on their disks only once the catalog had the bucket, so it followed in a later revision. A restore of a newer backup had the same interval.

**Fix.** A node reports the versioning of dropped buckets before its device starts, like all other evidence. The catalog keeps it in `DroppedVersionings`, and both ways of returning a bucket add it in the same revision.

**Rejected.** A flag in the message of `bucket recover` would not have covered the restore of a newer backup.

**Cost.** About 15 bytes of catalog for each dropped bucket with versioning, at cluster version 5.

**Test.** `TestDroppedBucketReturnsWithItsVersioning`.
