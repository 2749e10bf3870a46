# An undelete that arrived with an overwrite shortened an age

**Found by** a model tester.

**Symptom.** A client removed a delete marker and overwrote the key during a short outage of the link. After a switch, a rule of 30 noncurrent days removed the first version after 8. So it did after two runs of an import, and below an expiry's marker that a failback had declined.

**Cause.** The overwrite arrived above the marker, so the version below never became current at the destination, and kept the marker's date.

**Fix.** A version that arrives directly above one which its source lacks stores its position and the time in the record. No older version expires by an earlier start, or counts as due in a restore, which a second tester found missing.

**Rejected.** The first fix stored that bound at each mirrored delete. The tester then showed the import, which deletes nothing. Raising `NoncurrentSince` of the neighbor fails in a page, and its equality with a marker is a proof elsewhere. Applying deletes first [exposes overwritten versions](removed-marker-exposed-overwritten-version.md).

**Cost.** The older versions of such a key expire up to one `NoncurrentDays` late. Each record is one byte longer.

**Test.** `TestNoncurrentAgeStartsAfterUndeleteThatArrivesWithOverwrite`, also with the version in a page, `TestNoncurrentAgeIgnoresDeclinedMarker` and `TestRestoreCountsNoncurrentAgeFromUndelete`.
