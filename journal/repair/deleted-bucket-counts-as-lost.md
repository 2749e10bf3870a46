# A deleted bucket counts as lost after a restore

**Found by** a model tester, on real processes, with a trash retention of 3 s. This bug is open.

**Symptom.** A bucket with open uploads is created and deleted after the backup, and the controllers are lost 25 s later. After the restore, `status` is `critical` with `lost_objects`,
and a removed node is not safe to switch off. No data is lost.

**Cause.** The cleanup of a deleted or purged bucket removes its copies before its records. A restore between the two leaves records of a dropped bucket, which [repair inspects](copies-of-dropped-bucket.md).

**Considered, not built.** Ignoring a dropped bucket's objects that have no copy would hide a real loss, because the disks look the same in both cases.
A fix must store the end of a bucket on each device before that device removes a copy, as it stores the end of an import.

**Workaround.** `bucket recover` and `purge order` end the finding, as a run on real processes has shown.

**Test.** `TestDeletedBucketThatRestoreDropsHasNoLostObjects` is expected to fail.
