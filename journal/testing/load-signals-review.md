# Review of the load signals

An independent test of [the load signals](../performance/load-signals.md). Each defect has a test that failed before its fix.

| Defect | Evidence | Fix |
|---|---|---|
| A load signal cost the vote of the second primary | The rule held only for the first choice of voters. With one primary silent and another avoided, the hedge took the second handoff. After a silent loss at the third, a read answered "absent" and a write replaced the record. Without the statement, both found it | An avoided primary precedes any handoff while fewer than two primaries are expected to vote |
| A sudden general slowdown failed every readiness check | A level rises after 750 ms, but the reference averaged 8 replies, was up to 10 s old, and for the network was smoothed over 1 s at its source. In the model, 12 of 12 gateways were unready after a network slowdown at full traffic, and 9 of 12 after a CPU slowdown at low traffic. On 12 real nodes at 25 ops/s, all paused for 80% of the time, one was unready for 3.4 s, and none after the fix (one run each) | The reference is at least the median of the last 500 ms, and statements rise at once |
| A level could stay forever | Between half of the threshold and the threshold, no time counted. A disk with 12 ms, which had never shed, kept level 6 and its finding after a slowdown of 4 s | That time counts for a quarter |
| Healthy hard disks were named | The three holders of a busy key had syncs of 30 ms, and were compared with the cached reads of all others | Reads and writes have separate statements |
| A node without calls stated a transit time of 0 | With a round trip of 4 ms, the only gateway was the outlier | 0 means unknown, and gives no recent reference |

The model had hidden the second defect: each node heard from each peer 8 times a second, and no test slowed all networks.

## The general overload

The simulation of a general overload once raised the cost of all events, and failed because the coordinator of the only listing shard shed. That hid no defect.
At 150 µs per event, only that node saturates. Without shedding, the median listing took 580 to 1,230 ms in each 5 s after the first. With it, that was 14 to 130 ms, without an error.
The coordination does move on about every 15 s, with 30 elections in 50 s. That run is now a test of its own.

## The onset

12 nodes on 4 shared cores, 1,500 ops/s with a skewed distribution. One node at a time was limited to 2% of a core, with `ringstore trace --slower-than 1s`.
In five runs, the slowest request of the other gateways took 1.0, 5.2, 2.9, 3.5 and 9.8 s, and after the fix below 4.2 and 3.9 s in two. None failed, so the two errors of the earlier benchmark remain unexplained.

| The request waited for | Time | State |
|---|---|---|
| `register.update`, `register.resolve` and the lookups at the starved coordinator. Other primaries relay to it, because it still answers | 1 to 3 s | Open. A primary could take over at once from a coordinator that states level 2 |
| `blob.inventory` at the starved node. A slow PUT confirms its replicas, and one that its own proposal had replaced has none, so the round ran until its timeout | 2 s | Fixed: the round ends once no quorum is possible |
| An untraced wait after that inventory, probably the survey of `restoreWriteRule`, which asks every device | Up to 6.5 s | Open |
| `listing.scan` at the new coordinator of the shard | 4 s | Open, as for a [silent coordinator](../listing/wait-for-silent-coordinator.md) |
