# The audit missed a corrupt manifest

**Found by** a model tester.

**Symptom.** With a flipped bit in the index's manifest, audits passed and the health was `ok`. The next start refused the device.

**Cause.** The audit read only the tables, and Pebble reads its manifest only when it opens. The audit also took every missing table for one that a compaction had removed.

**Fix.** The device keeps a checksum of what Pebble has synced to each file other than a table, and the audit compares the disk with it. A missing table passes only if the index no longer lists it.

**Rejected.** Parsing the manifest: a damaged end cannot be told from an append in progress.

**Cost.** About 1 MiB more for each audit.

**Test.** `TestVerifyIndexFindsDamageToAnyFileThatOpenReads`.
