# A corrupt copy of a dropped bucket kept the health degraded

**Found.** A model tester damaged a copy of a bucket that a restore had dropped. `status` stayed `degraded`, and `can-stop` refused 5 of 6 nodes.

**Cause.** The daemon counted the key, and the inspection that would have cleared it skipped dropped buckets.

**Fix.** The inspection reports such keys as absent, and nodes do not list their corrupt copies for repair. From cluster version 5 they [are repaired](copies-of-dropped-bucket.md) instead.

**Cost.** The copy stays in the quarantine, so its device is surveyed after each start.

**Test.** `TestCorruptCopiesOfDroppedBucketAreNotCounted`.
