# Review of the speed changes

A reader who wrote none of the code read the changes to the request path, the index, admission and repair, and looked for lost or
revived data, wrong answers, buffers used after their release, a false `ok`, and deadlocks. It was a reading with small tests, without
real processes under load.

## Defects

Each has a test that failed before its fix.

| Defect | Effect | Test |
|---|---|---|
| A checkpoint was deferred although the listing feed had dropped a change. In a quiet partition only the checkpoint feeds it again. | With default settings a listing could lack a write for up to 10 minutes after the faults healed, against P5. It needs 262,144 unfed changes on one node. | `TestCheckpointIsNotDeferredAfterDroppedChange` |
| A read recorded a node's sequence number when it ended. If the node had restarted meanwhile, the gateway paired the old process's number with a new ballot. | An upload started at a future version (sequence 43, written at 4). A fence cannot exceed that, so an orphan would stay. Abandonment also relies on that version to prove that a part was never applied. | `TestSlowReadDoesNotRestoreSequenceOfPreviousProcess` |
| A piece of a streamed read counted as a latency sample only if its reply had a header, which ordinary reads never request. | Admission never learned the unloaded latency of large reads, and used the minimum target. | `TestThrottleCoversEveryByteAndNoWriter` |

For the first, one option was to end the deferral while `Feed.IsBacklogged` holds. That misses dropped recovered changes, which it
does not count, and it stops holding before the drop is repaired. So the feed reports its drops.

For the second, recording the sample before the coordinator resolves the read would shorten the interval, but a probe round
can itself span a restart. So a sample carries the start time of its read, and never replaces a later one.

## A gap in the simulation

The deferral is at most an eighth of `tombstone-retention`, for which the simulation draws at most 2 s. So it was at most 250 ms, below
two of the three checkpoint intervals. `TestSimulationWithDeferredCheckpoints` permits the full 20 intervals. Seeds 1 to 632 passed.
Its intervals are too short to show the first defect, and it never fills the feed.

## Suspicions that were wrong

| Suspicion | Why it does not hold |
|---|---|
| The chunk cache keeps the pooled bytes of a probe without a reference. | Probes carry blobs up to 256 KiB, and the cache takes only larger ones. |
| A retried read releases the coordinator's copy twice. | That copy is set only by an attempt that then succeeds. |
| A local call that times out releases the payload of a queued update. | The loopback holds its own reference until the handler responds. |
| The applier misses a blob that its own frame has stored. | A second put of a key has the same stamp, so the filter sends it to the lookup, which sees unpublished entries. |
| The value cache keeps an entry from before a flush. | `flushCount` refuses the late fill, and the flushed buffer hides the key until the cache has followed. |
| Compaction reads a window that covers unwritten frames. | It selects only synced segments. |
| A flush during the start waits for a compaction that is not yet enabled. | Pebble's limit on level 0 is disabled. |
| A drain that verifies one fragment gives up the last good copy. | The leaving device can replace only that fragment. Every replica of a hot blob is still read. |
| An old or empty disk leaves its receipts valid. | Every start with a loss also sets `UncleanRevision`. |
| `audit-period` is 0 after an upgrade. | `decodeSettings` starts from the defaults. |

## Changed tests

`TestBlobCacheIsBounded` had come to trust the cache's own size, and again sums the cached bytes. `TestReadCacheFollowsPopularity` has a larger
capacity because the simulated network now pools payloads; its cache still holds one hot chunk. `TestGarbageIsFoundAfterMissedRetirements` and
`TestCostFollowsChanges` wait for the deferrals and assert as much as before, or more.
