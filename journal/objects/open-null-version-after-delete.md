# Open: a later null version of the source is skipped without a finding

**Found by** the model that [stopped comparing two clocks](import-null-version-clocks.md). Another model reproduced it on a simulated cluster.

**Symptom.** A client deletes a key here that was never imported. The source writes it a minute later. The run counts it as `deleted_here` and succeeds, so `finish` gives it up. The fourth release applied such a DELETE only to earlier dates.

**Cause.** Within 15 minutes, the dates of two clocks cannot show the order, and `refuseNullVersion` then assumes that the DELETE was later.

**Not attempted.** Reporting each such case as `conflicting` would also fail an import in which a client deletes an object that the source has just written.

**Test.** `TestNullVersionWrittenAfterDeleteIsReported`, expected to fail.
