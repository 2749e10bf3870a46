# A silently lost record was replaced while the other primaries were absent

**Found by** a model's reading, as the limit of [the refutation from stored records](refutation-from-stored-records.md). Real processes show it only after an edit of their index.
The coordinator's disk must lose a checkpointed record without an error or a failed checksum, which is outside the fault model, while all other primaries are slow or down.
A create-only write then replaced the object.

**Cause.** Only a primary holds checkpointed records, and a quorum can consist of the coordinator and handoffs.

**Fix.** A PUT, copy, completion or DELETE whose client has sent a condition needs the answer of a second primary, unless its key has changed since the checkpoint or the other primaries are declared lost.
So does the abandonment of such a refused write, which would otherwise replace the record with a tombstone. [Nothing else does](internal-conditions-needed-second-primary.md).

**Cost.** Such a write takes one more round trip. With two of the three primaries of a hot partition down, it gets `SlowDown` after 20 s, and its blob stays.
With two nodes down, that affects 3 in 10 partitions of 5 nodes, and 1 in 10,000 of 240.

**Failed attempt.** The same rule for every write. It then covers every first write of a key, so a hot partition refused them with two nodes down, and 15 other tests of the register failed.

**What remains.** A read misses the record, and any other write builds on the older one. With versioning, that drops the lost record's versions.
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

The second point is wrong if the digest is written with each checkpoint: a disk that drops both also lacks that checkpoint, which read rule 1 notices.

**That fix was built, and rejected.** It had about 460 lines.

- Every batch stored the sum of the hashes of its replica's keys and versions. Older replicas got theirs from a scan in the background.
- The only primary of a quorum compared a scan with that sum: for reads, scans and a coordinator's reads, and before a proposal went to the last handoff.
- The scan left 8 bytes per record in memory, against which later requests were checked until the next checkpoint.

It worked. On five real nodes, a record was deleted from a stopped primary's index, and the other two were then killed. Without the digest, GET answered 404 and a PUT dropped both versions.
With it, both got 503 and the versions survived. 300 seeds each of `TestSimulation` in `test/simulation` and in the register, and of `TestRebuildSimulation`, passed without a false mismatch.
A first version kept the returning primaries from recovering, because the active quorum refused the failed proposal.

Its cost falls on clusters without that fault. Five nodes held 2 million objects in 32 partitions, on a machine that other work had overloaded, so latencies say nothing. Each cell has two runs of 20 s:

| Load | Scans of a partition | Records scanned | CPU time of the nodes per request | Without the digest |
|---|---|---|---|---|
| All nodes up, 2,000 requests/s | 116, 69 | 7.3, 4.3 million | 1,067, 900 µs | 606, 648 µs |
| All nodes up, closed loop | 98, 155 | 6.2, 9.7 million | 721, 469 µs | 474, 551 µs |
| Two nodes killed, 2,000 requests/s | 49, 41 | 3.1, 2.6 million | 762, 1,405 µs | 572, 597 µs |

No request failed at that size. But:

1. Under load, hedged requests often reach both handoffs, and each checkpoint voids the last scan. So overload causes scans, which add to it. Waiting for the late primaries instead would give up the hedge.
2. When two of five nodes fail, each other node must scan a sixth of its records before those partitions answer. The fastest run took 1.8 µs per record.
   By extrapolation that is 20 s for a device of 70 million replicas, if its index is cached. It would break the promise to serve with two nodes down, for a fault that no disk has shown.

An Install and the listing index would also still have trusted one primary.

**Never destroying the replaced record** was not built. Later writes hide which record the first one replaced, and the returning primary would have to merge two histories of versions and keep the blobs of both.

**Fences now need a second primary.** If a disk returns to an older record, the blobs of the lost one look like orphans. The sweep's fence could then replace it, although no client had touched the key.
The orphans of an absent key already waited for all primaries.
The cost is that orphans stay while only one primary of their partition answers. Such a refusal is not charged to the breaker, which its repetitions would trip.

**Can a disk do this?** The model tried on the simulated filesystem of package `storage`. It replaced each sector of each table and manifest, and the rest of the file from it, with earlier contents of such files.
In 2,228 cases of five runs no entry vanished or changed unnoticed. That experiment was not kept, because its cases depend on the timing of compactions.
By reading, one way remains: a block's checksum does not include its file, so a stale block passes if an earlier table had the same layout at the same sectors.

**Tests.** `TestCreationAfterSilentRecordLossWithoutOtherPrimaries`, `TestAbandonedCreationReplacesNoSilentlyLostRecord` and `TestOnlyConditionalWritesNeedSecondPrimary`.
`TestFenceReplacesNoSilentlyLostRecord` and `TestOrphanAwaitsSecondPrimaryWithoutTrippingTheBreaker` cover fences.
`TestReadAfterSilentRecordLossWithoutOtherPrimaries` and `TestWriteAfterSilentRecordLossWithoutOtherPrimaries` are expected to fail.
