# A deleted bucket counted as lost after a restore

**Found by** a model tester, on real processes, with a trash retention of 3 s.

**Symptom.** A bucket with open uploads is created and deleted after the backup, and the controllers are lost 25 s later. After the restore, `status` is `critical` with `lost_objects`,
and a removed node is not safe to switch off. No data is lost.

**Cause.** The cleanup of a deleted or purged bucket removes its copies before its records. A restore between the two leaves records of a dropped bucket, which [repair inspects](copies-of-dropped-bucket.md).

**Fix.** The commit that removes such copies also stores the end of their bucket on the device. Its node reports that to a catalog that has dropped the bucket, before the device starts.
An inspection then omits a blob of that bucket if it is unreadable, a primary that answers lacks its copy, and its key has no version.

**Why the evidence removes nothing.** A restore of a backup that has the bucket returns it to its clients, and a second restore can drop it with their objects.
A device deletes the evidence when it sees the bucket again, and an unconfirmed restore discards the catalog's copy, but a device can be absent throughout.
So readable blobs are still repaired and moved, and a key with a version, which no finished bucket has, always counts.

**Rejected.** Ignoring every object of a dropped bucket that has no copy would hide a real loss. Storing each deletion on all devices would cost a commit on each for every DeleteBucket.

**Cost.** It needs cluster version 5. A device keeps one key of 28 bytes for each finished bucket of which it had copies. The remaining records stay until `bucket recover` and a purge.
After the two restores above with an absent device, an upload or a trashed version that has really lost its copies counts only once the bucket is recovered.

**Tests.** `TestDeletedBucketThatRestoreDropsHasNoLostObjects`, `TestVersionInFinishedDroppedBucketCountsAsLost` and `TestDevicesReturnTheDeletionOfADroppedBucket`.
The first replaces an expected failure whose deleted bucket had a version, which DeleteBucket refuses.
