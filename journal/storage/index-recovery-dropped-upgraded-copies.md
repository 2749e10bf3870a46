# An index recovery dropped the copies of earlier releases

**Found by** a model tester.

**Symptom.** On an upgraded device, `node recover-index` printed `recovered` with no corrupt copy. Many copies were missing, and the next start deleted their files.

**Cause.** Blob files, and the relocations of format 4 or of a device without an `index_directory`, have no header outside the index. The command checked only the format version, and skipped both silently.

**Fix.** Every relocation of format 5 logs its header. A device with an `index_directory` checks its segments once, and compacts those that have a relocation without one.
The command counts what it cannot identify, and then stops before its last step, so the node refuses the device and deletes nothing. `--discard-unidentified` finishes it.

**Rejected.** The header cannot be derived from the bytes: it has the upload's start version, and for a fragment the digests of the other eleven.

**Cost.** After the upgrade, such a device reads its segments once at maintenance priority. A relocated blob takes about 50 to 140 more bytes on a device without an `index_directory`.

**Tests.** `TestIndexRecoveryNeedsConsentToDiscardUnidentifiedBlobs` and `TestUpgradedDeviceBecomesRecoverable`.
