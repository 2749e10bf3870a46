# Version tables, load signals and the budget at full size

**Question.** After the [previous run](main-job-at-full-size.md), one voter reads each record, callers avoid slow nodes, and background work has one budget. Where does the time go now?
Do the load signals name and relieve the slow ones of 240 unequal hosts, when each caller hears from a peer only ten times a second? 14 hosts have neither 239 peers nor a slowest tenth.

**Answer.** A healthy operation costs two thirds of the CPU time, and its p99 fell from 285 to 85 ms. Both still miss their targets. Nine tenths of the moves now end in 110 s under the
full load, but one slow host holds the last ones until 375 s. During the repair the nodes leave their batching, and the p99 is 2.5 times the healthy one.

A model made **one run** of `19d336ae`, with the [method](../../docs/scaling.md#240-nodes) of the previous one. It took 24 minutes and 435 core-hours. That build lacks the later changes of the
planner, of collection's reads and of the load signals. **The two runs had different hosts,** and these lost less to other guests: a median of 0.1 cores instead of 0.2, and 0.3 instead of 0.6
at the 90th percentile. So the comparison flatters this build. Two generator hosts fell behind in the check, and were replaced before the first write. No answer was wrong, and all 7.9 million written keys were read back.

## Requests

| Load | p50; p99 ms | No-op probe | Errors; unsent | Node CPU, µs per operation | Whole host | `b96b50ed`: p99 without its worst generator; node CPU |
|---|---|---|---|---|---|---|
| 116,500 GETs/s, 8 s | 9; 31 | 2.9; 16 | 0; 0 | 828 | 2,657 | |
| **116,500 ops/s, healthy,** 30 s | 12; **85** | 2.7; 26 | 0; 0 | **1,404** | 3,937 | 285; 2,122 |
| **The same with two nodes destroyed and removed,** 240 s | 23; **209** | 3.4; 37 | 6 of 28 million, and 300 at dead endpoints; 0 | 2,682 | 5,412 | 354; 2,637 |
| Closed loop, 14,400 connections: **276,000 ops/s** | 40; 214 | 10; 47 | 0; 0 | 1,107 | 2,463 | 179,000 ops/s; 1,790 |
| Target | 50 ms, or twice the probe's | | 0; 0 | 850 | | |
| Limit | 5 to 9; that of the probe | | | About 600 | | |

The latency limit is two round trips for a GET and three for a PUT. The CPU limit is reasoned: 373 µs for cached keys on saturated nodes, 115 for a disk read, and 110 for polling.
The 6 errors were `SlowDown`, in one interval of 20 s; their example was a full commit queue.

| At the full rate | Healthy | With faults | `b96b50ed`, healthy |
|---|---|---|---|
| Cores: node; daemon; tunnel, soft interrupts and the sampler; taken; idle | 17%; 0.4%; 31%; 3%; 48% | 33%; 2%; 31%; 4%; 29% | 26%; 0.5%; 30%; 10%; 34% |
| Waiting for a core, for each second of a node's CPU time | 0.3 s | 1.3 s | 1.7 s |
| A disk read; a log write; the disk has a request | 0.17 ms; 1.0 ms; 18% | 0.16 ms; 1.1 ms; 25% | 0.18 ms; 0.8 ms; 32% |
| Calls per operation, of which hedges; inventories | 6.1, of which 0.13; 0.11 | 6.8, of which 0.23; 0.55 | 6.9, of which 0.7; 0.3 |
| Disk reads per GET, of all causes | 1.9 | 4.9 | 4.8 |
| Removed copies per operation | 0.01 | 1.4 | |
| Profile of four nodes: sockets and TLS; index lookups; HTTP and gateway; scans of blobs | About 26%; 11%; 17%; not among the first 70 | About 18%; 8%; 9%; 13% | 23%; 31%; 10% |

The healthy load ended before collection began, so its figures omit that cost. The shares of the profile are cumulative, and overlap where the gateway writes to a socket.

**Why requests are late,** by `ringstore trace` over 10 s of each load:

| Share of the slow requests' time | Healthy, above 100 ms | During the repair, above 150 ms |
|---|---|---|
| PUTs | 65% | 83% |
| Transit of calls, which includes the wait for a reader at both ends | 45% | 42% |
| Handlers of `blob.put` and `register.accept`, which wait for a commit | Below 6% | 25% |
| The coordinator's handler | 15% | 9% |
| The worst gateway; the two worst nodes | 13%; 12% | 4%; 6% |

Transit is the largest phase, and the tunnel uses more CPU than the nodes, so a part of this tail belongs to the test hosts. `status` named 2 to 14 nodes for their processors, two disks and up to two networks.
The worst gateway of both traces was among them. Two nodes that led the healthy trace were named only later. The worst tenth of the hosts received 9% fewer calls
than the better half, and 15% fewer with faults; in the previous run they received more.

## Phases

| Phase | Half of the hosts; 90%; the last, s | Limit | Cores until 90%: node and daemon; tunnel; taken; idle | The last ones |
|---|---|---|---|---|
| Seeding | 97; 119; 152 | | | |
| Start | 19; 25; 38 | | | |
| First survey, until `ok` | 232; 244; **320** | About 10 s | 41%; 14%; 3%; 42% | The same work, on hosts that lost 0.26 cores instead of 0.06 |
| Repair, from `node remove` | 155; 207; 347. `ok` after **379** | About 10 s | 36%; 30%; 4%; 29%, with the load | Moves that waited for one slow host |

- **The first survey is slower than before** (182; 194; 210). It cost 71 µs per object instead of about 59, at about the same share of the cores. The scans that build the version tables run beside it, and probably explain most of that.
- Of 12,598 moves, half had ended after 67 s, 90% after 110 s, 99% after 170 s, and the last after 375 s. The load ended at about 195 s. The previous build had finished 23% by then.
- The peak was 930,000 copies a second under the load, against 170,000. It wrote 70 million copies to replace 57 million, or **1.23** instead of 1.49.
- **The long tail** was about 50 moves. `status` named one host throughout, whose processor delay was 40 to 50 ms and whose node used two cores without any load. Its daemon logged that records were being
  synchronized with a slow device, and that requests had expired in that device's queues. Which moves waited for it was not recorded. Nothing hands the moves of such a host to another.
- The repair took 163 ring epochs. 308,000 removals were refused, and "permits are stopped" was the usual cause in that host's log.

## What stands in the way

1. **The long tail of the moves:** 70% of the time to `ok` came after the 90th percentile.
2. **Repair raises the p99 2.5 times.** The budget left 29% of the cores idle, but nodes waited 1.3 s for a core per CPU second, and commits of clients waited. It has no signal for the tunnel's share of a burst.
3. **Repair and surveys visit each object.** Digests and bulk moves are the remedy; pacing is not.
4. **Each removed copy costs a disk read,** which with repair more than doubles the reads per GET.
5. **Calls:** 3.2 probes and 0.58 listing feeds per operation, each with its own socket write and TLS record.
6. Without a balancer that reads `/-/ready`, a slow gateway keeps most of its traffic.
