# An acknowledged write was declared obsolete

**Found by** a model tester, on 14 real nodes.

**Symptom.** The coordinator of a cold PUT died, and four other nodes paused for 10 s. One GET in that time left the key at 503 after they had returned, and no object of its partition was repaired.

**Cause.** The blob was unreadable, so the record was undecided, and a settlement declared it obsolete. That outlasted the outage. A repair scan failed its whole page for that key.

**Fix.** A settlement stores the key as [skipped](../../docs/unchosen-proposals.md#skipped-keys) instead. No read can then return an older record without superseding the proposal, so that may be completed
as soon as its blob is readable. A daemon's scan counts an undecided key as degraded, and continues.

**Cost.** If the skipped write had failed, it can take effect once its blob is readable while the voters that could disprove it are silent.

**Tests.** `undecided_test.go` of the register, and `TestUndecidedKeyDoesNotStopTheRepairOfItsPartition`.

**Open.** `TestSkippedFailedWriteIsNotCompletedOnceItsBlobIsReadable` shows that cost, and is expected to fail.
