# Tail latency during faults

All figures are single runs of the archive load on 14 nodes, in an open loop at 70% of the peak. The slowest operation is
the cold PUT unless another is named. "Shared" is 8 cores of a busy machine; "idle" is a 32-vCPU guest.

## One node killed and one paused

**Wrong guess:** that suspicion and takeover decide the p99. They take 210 to 380 ms for the slowest request, and affect one second
of 20. The latency per second showed a longer rise from 5 s after the fault, when the controller marks the nodes down and repair begins.
The suspicion and hedge delays are therefore unchanged.

| Finding | Change | Gain, shared |
|---|---|---|
| A degraded cold GET asked the devices whose fragments the probe had returned: half of all blob reads ended in `not_found` | Ask them last | Cold GET p50 17 to 11 ms (9 to 11 healthy), p99 67 to 39 ms; cold PUT p99 113 to 68 ms |
| The first page of every affected partition was surveyed without pacing | Pace it | None measurable with two nodes down, where most cold partitions get a paced scan instead |
| A survey waited 5 s for the paused node, and so stopped the repair of all changed keys | End the wait on suspicion | Under 0.5 s in the simulation; no measurable gain in p99 |
| A listing shard waited 1 s for the handover from a paused primary: LIST p99 979 ms | See [listing-handover.md](../listing/listing-handover.md) | |

**Wrong guess:** that the flush and commit windows cause the high healthy p99 at 70%. Without them it was 75 ms instead of 51,
and 130 ms instead of 68 with the faults. At 70% of the peak the servers use over 90% of the peak's CPU, because batches are smaller. Any
further work is therefore paid for with larger batches, which means latency.

| Idle, 20 s | Healthy p99 | p99 | p99.9 | Hot GET p99 | Errors |
|---|---|---|---|---|---|
| `48174a6`; writes stalled in both phases, probably on the new disk | 459 | 164 | 250 | 26 | 0 |
| `7e144bf`; the vCPUs waited for 1.4 cores | 63 | 97 | 155 | 42 | 0 |

A p99 of 50 ms would need slower repair while two copies are missing, which was rejected.

## Slow disk and rebalance

| Case | Machine | Healthy p99 | p99 | Ratio | Moved in |
|---|---|---|---|---|---|
| Slow disk, `48174a6` | Idle | 40 | 52 | 1.31 | |
| Rebalance, `48174a6` | Idle | 40 | 62 | 1.57 | 14.2 s |
| Rebalance, client rate counted four times, `7e144bf` | Idle, contended host | 65 | 102 | 1.58 | 21.5 s |
| Rebalance | Shared | 116 | 259 | 2.23 | About 14 s |
| Rebalance, client rate counted four times | Shared | 109 | 172 | 1.59 | About 15 s |

The slower pace of moves that restore no redundancy helped on 8 cores, and showed no gain on 32.
