# A later null version of the source was skipped without a finding

**Found by** the model that [stopped comparing two clocks](import-null-version-clocks.md). Another model reproduced it on real processes, with MinIO and ringstore as the source.

**Symptom.** A client deletes a key here that was never imported, and the source writes it a minute later. The run counted it as `deleted_here` and succeeded, so `finish` gave it up.

**Cause.** Within 15 minutes, the dates of two clocks cannot show the order, and the DELETE was assumed to be later.

**Fix.** The node reads the source's clock, and compares the age of the object by that clock with the age of the DELETE by this cluster's. Unless that proves the object older,
it is `conflicting`. A `Date` has only seconds, so a close case samples it for one second, until just after its tick.

**Rejected.** Reporting every case within 15 minutes: a client's DELETE of a recent object would fail the import.

**Cost.** A write within about 50 ms before the DELETE is reported too, or within a second at a source that lists whole seconds. A close case takes up to 23 requests.
The proof assumes that the source's clock has not been set forward since the write.

**Test.** `TestNullVersionWrittenAfterDeleteIsReported`.
