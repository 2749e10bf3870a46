# A restart ended all reads after deletes on full filesystems

**Found by** a model tester. Another program kept five filesystems full. After 3,000 deletes and one restart, no replica finished its recovery.

**Cause.** Only the batch with the incarnation had a share of the write-ahead ring that deletes could not take. Promises and activations had not.

**Fix.** `Batch.RestoresReads` has a quarter of the ring. It is set for promises, for the batches of a recovering replica, and for the first internal proposals of a ballot, which resolve uncertain keys.
In that share a group waits 20 ms, because each group takes a whole block. Deletes keep their 7/16.

**Cost.** Ordinary writes have a quarter of the ring instead of half, so the segments are synced twice as often under load.

**Limit.** The ring is finite. While another program takes every freed byte, deletes end, and after about 500 more commits so do elections. Two options were considered and not built: packing several frames into a block
changes the format, and blocks that are preallocated behind a segment are released by the truncation in recovery. Both only raise the bound.

**Measured** by a model. The default ring takes 886 small commits after the quarter of ordinary writes, then 511 of elections, and then still opens 100 times. Reads do not last for 100 starts:
five real nodes with 16 partitions served 32 of 32 objects after each of 6 restarts of all nodes, 31 after the seventh, and none after the eighth.

**Failed attempt.** A model let the groups of that share wait 300 ms instead of 20 ms, close to the 500 ms after which a device counts as stalled. Five real nodes were killed and started together:

| Partitions | Restarts with reads, 20 ms | 300 ms |
|---|---|---|
| 16 | 10 | 39 |
| 1,024 | 3 | 4 |

With 1,024 partitions a restart writes 260 to 520 KB of promises and activations to each device, without the padding. So no packing reaches 100 starts in a share of 2 MiB, and
a larger ring would have to grow with the number of replicas. A fix must overwrite that state in place, which is a new storage format. The delay was not kept, because it slows those recoveries.

**Tests.** `TestDefaultRingHoldsDocumentedCommitsAndStarts`, `TestElectionsCommitAfterDeletesHaveUsedTheirShare`, which also shows the limit, and `TestReadsResumeAfterRestartWithExhaustedReserve`.

**No fix for deletes.** A delete is acknowledged only once its tombstone is durable, and the index cannot be rewritten in place. If every freed block goes to the other program,
a device has only the blocks that it already owns, and any fixed number of them ends. The [headroom file](tombstones-exhausted-the-reserve.md) does not change that.

A later model considered a device that never returns a freed block, and did not build it. A segment could be renamed and overwritten, but a table of the index must have its exact size,
so each flush would still give a remainder to the other program. The ring cannot drop its superseded promises either, because each frame is bound to its position in a segment. Both need a new device format.
