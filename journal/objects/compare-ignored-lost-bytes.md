# A replica that had lost the bytes of versions passed a comparison

**Found by** a model tester, who emptied 5 of a replica's 12 disks.

**Symptom.** `backfill`, `compare` and `failback` exited with 0, so clients moved to the site that answered 503.

**Cause.** A run compared only the metadata of a version that the record listed.

**Fix.** It also surveys that version's copies. A lost one is `missing`, which fails all three commands and an import. The runbook now warns that deleting it removes the intact copy too.

**Rejected.** The cluster's count of lost objects lags, and covers other buckets.

**Cost.** One survey for each present version of a run. The run waits while silent devices may hold the only copies. It does not fetch the version again, so the repair is a new link.

**Test.** `TestVersionWithoutCopiesIsLostUnlessItWasDeleted` and `TestSilentDevicesProveNoLossOfStoredBytes`.
