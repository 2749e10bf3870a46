# Load signals

**Problem.** On 240 hosts, those that had lost a third of their cores received as many requests as the others. A device counted as slow only after
10 s of votes above 500 ms, and then gave up only its coordination. Nothing measured the wait for a processor, and `status` named no node.

## The design

Each node measures its own delays, compares them with the statements in its peers' replies, and states one level. [transport.md](../../docs/transport.md#slow-nodes) has the rules.

| Decision | Rejected option, and why |
|---|---|
| The node judges itself | Callers judge: with 239 peers each has 10 samples a second of a node, which itself has 2,400. The controllers judge: a catalog revision for each change, and nothing without them |
| The probe is a `timerfd` in the network poller, followed by a task of the handlers' executor | A timer of the runtime bypasses the run queue, and waits for the standby of the batching poller. `/sched/latencies` and the queue time of requests begin after the read, so they miss the time in the socket. `cpu.stat` and `schedstat` miss a `SIGSTOP` |
| A late probe counts with the weight of its lateness | A plain mean has one sample for a pause of 1 s, and 50 for each second without one |
| The reference is the upper quartile, and a peer that sheds is infinite | With the median, half of the nodes could shed. With the real delay of a shedding peer, which is low, they could all follow one by one |
| Votes are shed by quarters of the partitions | All or nothing: a node with a CPU quota is prompt once it is avoided, and would alternate between idle and flooded. Random choice: reads and writes of a key would disagree on the devices |
| A separate request refreshes the statement of an avoided node | A client's request as the probe: with 24 slow nodes and a refresh every 2 s, that is 2.5% of a gateway's operations, and so its p99 |
| A gateway sheds only if clients also use prompt ones | Judged against all nodes, the only gateways that clients use are the slowest nodes, and all readiness checks would fail |
| Transfers from 256 KiB keep their holders | They make their holders slow, so they would move to the handoffs, make those slow, and cause repair. Reasoned, not measured |
| The finding leaves the health `ok` | Some of 240 nodes are always slow, and procedures wait for `ok` between restarts |

The scores of `quorum.Hedge` stay. They cover what no statement can: a hung disk, one bad link, and the time before the first level.

## Measurements

`KEYS=10000 DURATION=6 PEAK_WARMUP=4 FAULT_DURATION=20 benchmarks/run.sh slow-cpu`, alternately on 32 quiet cores: 2 of 20 nodes get a fifth of their quota at 70% of the peak.
The figures are those of the other gateways, and include the onset. 67fb3971 also has the version tables and the background budget, whose shares were not separated.

| Code | p99 of all operations, against the healthy one | The same for the slowest operation | Worst, s | Errors | Both named after |
|---|---|---|---|---|---|
| b96b50ed | 9.4, 13.0, 9.4 | 16, 68, 49 | 10.3, 14.9, 8.5 | 7, 16, 14 | Never |
| 67fb3971 | 1.41, 1.94, 1.56 | 5.9, 6.6, 1.6 | 0.9, 5.7, 0.7 | 0, 2, 0 | 6.5, 6.5, 7 s |

The target is 1.5, 2 s and no error, so one run of three meets it. Two things stand in the way:

- **The onset.** The first level takes 0.75 s, and the starved node must then hand over its partitions and its listing shard. Locally the tail lasted 2 to 3 s. [A later trace](../testing/load-signals-review.md#the-onset) has the causes.
- **A gateway without a load balancer.** The generator ignores readiness. With 16 slots the slow gateways still served three quarters of their requests and refused none, on the processors that the handover needs.

14 nodes on 4 cores of a busy machine, at 1,000 ops/s. Each figure is the p99 of all operations in ms, healthy and then impaired. Only large differences mean anything.

| Fault of one node | b96b50ed | With the signals | Named for |
|---|---|---|---|
| 5.5% of a core, at a listing shard; two runs | 10, 492; 10, 991 | 8, 28; 11, 41 | `cpu` |
| 10 disk writes a second; one run | 18, 39 | 25, 41 | `disk` |
| 10% packet loss; one run | 6, 16 | 9, 15 | `network` |

Hedges already hid most of a slow disk. The loss added 3 ms to the mean transit time, which is close to the minimum of 2 ms, and below the threshold where the usual round trip is 2 ms.

**Cost.** Against the same commit without the probe, the ticks and the reports, three alternating runs of 6 nodes on that machine: an idle node used 0.010 to 0.014 cores instead of 0.007.
At 3,000 ops/s the CPU time was 492 to 581 µs per operation, against 544 to 648, which is noise.

### Early hedges

They spent their whole budget by design. `BenchmarkCallDelays`, one seed, virtual time:

| Cost of an early hedge | Further calls per operation | p99, ms |
|---|---|---|
| 1, as before | 0.40 | 62.1 |
| **3** | 0.13 | 66.2 |
| 4, with which `TestEarlyHedgesShortenTailWithinBudget` fails | 0.10 | 66.7 |
| 8 | 0.05 | 68.5 |
| No early hedges | 0 | 76.3 |

Hedges and inventories were not counted at full size. Locally, a write that avoided a node cost about 3 inventories for each copy on a handoff, which is an upper bound.

## Wrong guesses

- A slow node was to be named when it was slow again 5 s after the start. In the model of `loadsignal`, a node with a fifth of its CPU settled at one level within 5 s, and was never named.
- The cause was that of the last excessive tick. A real node under a CPU quota was then named for its network: its calls come in the bursts that exhaust the quota, so they wait longer than a probe at a random time. The network now counts only while the processors are as prompt as those of the peers, and the cause changes by majority.
- A gateway that shed refused after a wait of 100 ms, so an episode of a second caused errors. It now waits 1 s.
- A test of a general overload raised the cost of all events equally. One node shed, rightly: it held the only listing shard, and was the only one that saturated.
