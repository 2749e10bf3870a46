# An undelete that arrived with an overwrite shortened an age

**Found by** a model tester.

**Symptom.** A client removed a delete marker and overwrote the key during a short outage of the link. After a switch, a rule of 30 noncurrent days removed the first version after 8.

**Cause.** The replica applies versions before deletes, so the version below the marker was never current there, and kept the marker's date.

**Fix.** A client's mirrored delete of a noncurrent version stores its position and the time of its arrival in the record. No older version expires by an earlier start.

**Rejected.** Raising `NoncurrentSince` of the neighbor, which a page cannot store, and whose equality with a marker is a proof elsewhere. Applying deletes first, which [exposes overwritten versions](removed-marker-exposed-overwritten-version.md). Comparing the dates of the delete and the overwrite, which a wrong clock defeats.

**Cost.** After a switch, the older versions of such a key expire up to one `NoncurrentDays` late. Each record is one byte longer.

**Test.** `TestNoncurrentAgeStartsAfterUndeleteThatArrivesWithOverwrite`, also with the version in a page.
