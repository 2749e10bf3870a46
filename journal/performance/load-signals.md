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

## Wrong guesses

- A slow node was to be named when it was slow again 5 s after the start. In the model of `loadsignal`, a node with a fifth of its CPU settled at one level within 5 s, and was never named.
- The cause was that of the last excessive tick. A real node under a CPU quota was then named for its network: its calls come in the bursts that exhaust the quota, so they wait longer than a probe at a random time. The network now counts only while the processors are as prompt as those of the peers, and the cause changes by majority.
- A gateway that shed refused after a wait of 100 ms, so an episode of a second caused errors. It now waits 1 s.
- A test of a general overload raised the cost of all events equally. One node shed, rightly: it held the only listing shard, and was the only one that saturated.
