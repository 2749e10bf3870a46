# A silently lost record was replaced while the other primaries were absent

**Found by** a model's reading, as the limit of [the refutation from stored records](refutation-from-stored-records.md). It was not seen on real processes.
The coordinator's disk must lose a checkpointed record without an error or a failed checksum, which is outside the fault model, while all other primaries are slow or down.
A create-only write then replaced the object.

**Cause.** Only a primary holds checkpointed records, and a quorum can consist of the coordinator and handoffs.

**Fix.** A PUT, copy, completion or DELETE whose client has sent a condition needs the answer of a second primary, unless its key has changed since the checkpoint or the other primaries are declared lost.
So does the abandonment of such a refused write, which would otherwise replace the record with a tombstone. [Nothing else does](internal-conditions-needed-second-primary.md).

**Cost.** Such a write takes one more round trip. With two of the three primaries of a hot partition down, it gets `SlowDown` after 20 s, and its blob stays.
With two nodes down, that affects 3 in 10 partitions of 5 nodes, and 1 in 10,000 of 240.

**Failed attempt.** The same rule for every write. It then covers every first write of a key, so a hot partition refused them with two nodes down, and 15 other tests of the register failed.

**What remains.** A read misses the record, and any other write, or a fence, builds on the older one. With versioning, that drops the lost record's versions.
Let the primaries B and C be down. In one history the key has never existed. In the other it was checkpointed, the handoffs have dropped their copies, and A has lost its record.
A, D and E hold the same records and markers in both, so they must give the same answer. Surviving two nodes requires success in the first history.

Only more redundancy could separate the two, and none was built. A digest of the replica needs a scan of the partition for each such request,
and a second index entry is lost with the first if the disk drops their batch.

**That argument is no proof that every design fails.** A second model tried to complete it, and found where it ends.

- No evidence on other machines suffices. Let D, E and the controllers be cut off while A, B and C write the key and take the checkpoint. Then let D and E return as B and C fail.
  At most two nodes are absent at any time, and D and E have received the same messages in both histories. So digests on the handoffs cannot help.
  Quorums would have to share two voters, which takes six voters for two absent nodes.
- No evidence on A's disk suffices, because the disk may drop it with the record.
- A's memory does suffice. A digest of each replica could follow every commit, and pass a restart as the log position does: through `memory_directory` and the stop record.
  After a power loss A is not trusted anyway. A would then compare that digest with a scan of the partition whenever it is the only primary of a quorum.

So a fix exists, but it was not built. It changes every commit, the seeding, the stop record and the read rule. Each such read would scan its partition, because the disk can lose a record after any earlier scan.

**Can a disk do this?** The model tried on the simulated filesystem of package `storage`. It replaced each sector of each table and manifest, and the rest of the file from it, with earlier contents of such files.
In 2,228 cases of five runs no entry vanished or changed unnoticed. That experiment was not kept, because its cases depend on the timing of compactions.
By reading, one way remains: a block's checksum does not include its file, so a stale block passes if an earlier table had the same layout at the same sectors.

**Tests.** `TestCreationAfterSilentRecordLossWithoutOtherPrimaries`, `TestAbandonedCreationReplacesNoSilentlyLostRecord` and `TestOnlyConditionalWritesNeedSecondPrimary`.
`TestReadAfterSilentRecordLossWithoutOtherPrimaries` is expected to fail.
