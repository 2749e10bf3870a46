# Stale listings without a failure

## Problem

`TestHealthyClusterListsEveryAcknowledgedWrite` saw 5 stale listings on a contended machine. On 2 cores shared with 12 busy loops,
it failed in 7 of 12 runs, with 3 to 57 stale listings each.

## Wrong guess

A write stopped waiting for its shard after 500 ms, and PUTs took up to 800 ms, so that looked like the cause. A trace of the
12 runs counted 1 such timeout, and 156 acknowledged batches that a shard had lost. A node that is not scheduled for 150 ms is
suspected, another primary takes over, and its session lacks what the first had acknowledged from memory.

Reading the code found a third cause. A second DELETE of a key changes nothing, so it was answered while the first still waited for its shard.

## Options

| Option | Cost |
|---|---|
| Commit before the acknowledgement | A second quorum write in the latency of every PUT. Not built. |
| Send each update to two primaries | One more request for each PUT that shares no batch. Not built. |
| A new session asks every Feeder | One request per node of the cluster for each session. Not built. |
| A new session asks the other two primaries | Two requests per session, and nothing per PUT. Chosen. |

With the handover, a wait of 5 s, and a feed for writes without effect, 12 of 12 runs passed on the old transport.
They had 101 batches of ended sessions and 9 handovers with updates. Another 28 runs passed on later builds, 16 of them traced, with few takeovers.

The longer wait does not slow writes during faults, because a Feeder now leaves a suspected coordinator instead of waiting for its request.
At 10,000 PUT/s for 20 s, a pause of the shard's node gave a p99 of 13 ms and a maximum of 223 ms. A kill gave 14 ms and 52 ms.

## How long to wait for a silent primary

A slow primary must be awaited, and a paused one must not. The first limit was 1 s of suspicion, and a pause then raised the p99 of
LIST to 979 ms. The limit is now 125 ms plus 64 round trips to the remaining quorum, which is short on a fast cluster and long on an
overloaded one. One node that alone stalls for longer counts as failed. Only a second holder of each update would remove that limit.

## Listing from memory

The first version never committed for a page. `TestListingFailsOverFromPausedCoordinatorBeforeTimeout` passed only because 1 s is longer
than the Feeder's poll interval. With the shorter limit it showed that a key could be listed and then be missing after a pause. A page now
waits for the commit of the changes in its own range.
