# A silently lost record was replaced while the other primaries were absent

**Found by** a model's reading, as the limit of [the refutation from stored records](refutation-from-stored-records.md). It was not seen on real processes.
The coordinator's disk must lose a checkpointed record without an error or a failed checksum, which is outside the fault model, while all other primaries are slow or down.
A create-only write then replaced the object.

**Cause.** Only a primary holds checkpointed records, and a quorum can consist of the coordinator and handoffs.

**Fix.** A conditional PUT, copy, completion or DELETE needs the answer of a second primary, unless its key has changed since the checkpoint or the other primaries are declared lost.
So do the abandonment of a write and a fence: the refused write's own abandonment would otherwise have replaced the record with a tombstone.

**Cost.** Such a write takes one more round trip. With two of the three primaries of a hot partition down, it gets `SlowDown` after 20 s, and the blobs of failed writes stay.
With two nodes down, that affects 3 in 10 partitions of 5 nodes, and 1 in 10,000 of 240.

**Failed attempt.** The same rule for every write. It then covers every first write of a key, so a hot partition refused them with two nodes down, and 15 other tests of the register failed.

**What remains.** A read misses the record, and a write without a condition builds on the older one. With versioning, that drops the lost record's versions.
Let the primaries B and C be down. In one history the key has never existed. In the other it was checkpointed, the handoffs have dropped their copies, and A has lost its record.
A, D and E hold the same records and markers in both, so they must give the same answer. Surviving two nodes requires success in the first history.

Only more redundancy could separate the two, and none was built. A digest of the replica needs a scan of the partition for each such request,
and a second index entry is lost with the first if the disk drops their batch.

**Tests.** `TestCreationAfterSilentRecordLossWithoutOtherPrimaries`, `TestGarbageCollectionReplacesNoSilentlyLostRecord` and `TestOnlyConditionalWritesNeedSecondPrimary`.
`TestReadAfterSilentRecordLossWithoutOtherPrimaries` is expected to fail.
