# The main job at full size: `b96b50ed`

**Question.** Where does the main job's time go on 240 full nodes, and which hosts finish each phase last? A single machine gives each of 240 nodes 0.13 cores and cannot hold
1.2 billion objects, and 14 hosts lack the 239 peers.

**Answer.** The cluster carries the rate and answers correctly. Its p99 is 56 times the target of 50 ms, or 7 times without one stalled generator host. An operation costs a node
five times what the benchmark with cached keys showed. Slow hosts keep their full share of the work, and repair takes about 40 times its limit.

## Method

A model made **one run** of 21 minutes, which took 382 core-hours. [scaling.md](../../docs/scaling.md#repeating-the-run) has the steps.

| | |
|---|---|
| Nodes | 240 virtual hosts with 4 cores, and 3 GiB for processes and page cache, in 12 zones |
| Data | 1.2 billion seeded objects of 64 bytes, 30% cold, encrypted, in 65,536 partitions of 300 tenants |
| Load | 30 generators on 15 hosts: `get=900,put=250,delete=10,list=5`, `hotspot` keys, PUTs of 4 KiB |
| Network | A tunnel that runs on the hosts' own cores, with a round trip of 2 ms |
| Stolen cores | 0.2 at the median, 0.6 to over 1.4 in the worst tenth, and 2.5 at most |

No answer was wrong, and all 7.7 million written keys were read back.

## Requests

Latencies are p50; p99 in ms, and CPU times are µs per operation.

| Load | Latency | Without the worst generator host | No-op probe | Errors | Node CPU | Host CPU |
|---|---|---|---|---|---|---|
| 29,000 ops/s for 20 s | 12; 180 | 12; 166 | 2.3; 35 | 0 | 4,109 | 8,551 |
| 58,000 for 20 s | 12; 202 | | 2.6; 54 | 1 | 2,958 | 6,197 |
| **116,500 for 30 s, healthy** | 18; 963 | **17; 285** | 3.6; 73 | 0, and 5 at endpoints that had failed their probe | **2,122** | 4,583 |
| **116,500 for 240 s, two nodes destroyed and removed** | 28; 2,818 | **28; 354** | 4.5; 90 | 5 of 28 million, and 65 at such endpoints | 2,637 | 5,365 |
| Closed loop on 14,400 connections: **179,000 ops/s** | 44; 614 | | 7.2; 90 | 15 | 1,790 | 3,634 |
| Limit | 5 to 9; the probe's | | | 0 | 424 | |

- The latency limit counts two round trips for a GET and three for a PUT, of 2.3 to 3 ms each. The CPU figure is not a physical limit, but the cost of the previous release on 14 local nodes with cached keys.
- In both runs at the full rate, one generator host was 2 to 6 s behind its schedule. In the second it left 30,177 requests unsent. It probably lacked CPU time, but the generators' hosts were not sampled; they are now.
  Where the third column has figures, the probe's omit that host too.
- During the faults, the p99 was 232 ms for hot GETs, 248 for cold GETs, 713 for hot PUTs and 995 for cold PUTs.
- Of the 21 errors, 20 were `SlowDown`. Each run's first example was an overtaken write, which waits 8 s before that answer.

| Healthy, at the full rate | Measured | Needed |
|---|---|---|
| Cores: node; daemon; tunnel, soft interrupts and sampler; stolen; idle | 26%; 0.5%; 30%; 10%; 34% | |
| A node's profile: index lookups; RPC, TLS and sockets; HTTP and gateway; scheduler; handlers; commits | 31%; 23%; 10%; 9%; 9%; 8% | |
| Time in the run queue per CPU second of a node | 1.7 s | |
| Disk read; log write; disk busy | 0.18 ms; 0.8 ms; 32% | |
| Calls per operation | 6.9, with 0.7 hedges and 0.3 inventories | 3.7 |
| TCP segments per operation, including the tunnel's | 95, against 48 with 13 peers | |
| Disk reads per operation | 3.7, which is 4.8 per GET | 0.8 |

On 14 equally full hosts, which lost more cores, an operation cost a node 2,378 µs, or 1,736 with the whole index in the page cache.

**Late requests wait for cores, not for disks,** although a third of all cores are idle. During the repair, the 8 hosts that lost 1.4 cores got as many probes and fragments as the better half,
and 28% more accepts. Only their work as coordinators fell. A better balancer would not be enough: the 12 worst gateways had only 36% of the GETs above 128 ms.

## Phases

| Phase | Half of the hosts; 90%; the last, in s | Limit | Cores until 90%: node and daemon; tunnel; stolen; idle | Why the last were last |
|---|---|---|---|---|
| Seeding | 92; 104; 135 | | | |
| Start, including the memory limit | 23; 27; 33 | | | |
| First survey, until `ok` | 182; 194; 210 | About 10 s: 46 million index entries per node, at an assumed 0.5 µs, on 2.5 cores | 38%; 17%; 6%; 39% | Equal work, but 0.7 stolen cores instead of 0.2 |
| Repair, from `node remove` | 271; 327; 395, and `ok` after **403** | About 10 s: 57 million copies at 20 µs, on half a core per host | 32%; 26%; 8%; 34%, with the load | 1.7 times the copies, and 0.6 stolen cores instead of 0.3 |

- The 20 µs add an estimate for reading the sources in order to the 13 µs that seeding needs at most for a copy.
- The load ended 198 s into the repair, with 23% of the 12,592 moves done. Repair wrote 170,000 copies a second under load and 490,000 without. The first rate would have needed over 8 minutes.
- **It wrote 85 million copies to replace 57 million,** and healthy nodes then removed the surplus. `ring.Plan` causes about a third of the excess: with 12 zones it reassigns 8,276 cold positions
  to replace 6,554, and exactly 6,554 if each node has its own zone. The rest was not traced.
- Without load, a repaired copy cost **615 µs** of node CPU, 0.42 inventories, 0.19 probes and 0.9 disk reads, including the removal of surplus copies.
- 90% of the moves had ended after 261 s and the last after 397 s. In between, 60% of the cores were idle.
- The repair used 271 ring epochs, and **each one stops the removal permits of the whole cluster.** That was the most frequent cause in the sampled log lines of 11,535 failed passes. 849,000 removals were refused.
- During the first survey, `status` reported millions of degraded objects although there were none, and repair wrote copies.
- The largest node had 1,234 MiB. An idle node uses 0.04 cores.

## A local model: `dense-rate`

Tuning against `archive-rate` had gained nothing at full size. That case had cached keys and no collection, and showed 650 to 800 µs. [`dense-rate`](../../docs/benchmarks.md#full-nodes) replaces it.

| Option | Why not |
|---|---|
| The archive's own 5 million objects and 273 partitions per node | Seeding and the survey take minutes, and collection begins only after 5 to 10 minutes |
| A memory cgroup in place of eviction | It needs root, and the model's small index would compete with the heap of the nodes |
| **Fewer partitions of the archive's size, a proportionally shorter `checkpoint-interval`, and eviction twice a second** | Chosen. A run takes 47 s |

Three alternating runs each of `b96b50ed`, on an otherwise idle machine with 32 AMD EPYC vCPUs. No request failed.

| | Node CPU, µs per operation | p50; p99 ms | Calls per operation | Disk reads; KiB per GET |
|---|---|---|---|---|
| Full size, healthy, before collection began | 2,122 | 17; 285 | 6.9 | 4.8 |
| `dense-rate` | 2,346; 2,266; 2,249 | 3.1; 154 and 2.5; 45 and 2.3; 41 | 5.0 | 5.6; 75 |
| The same with `PAUSE_REMOVALS=1` | 2,173; 1,988; 1,899 | 3.2; 25 and 1.7; 8 and 1.6; 8 | 4.5 | 3.7; 29 |

The model reproduces the CPU time. It lacks the tunnel and the stolen cores, and so their latency, hedges and inventories. The first run of each row lost the most CPU time to other guests.
Collection adds 14% to the CPU time and two reads to each GET, and **multiplies the p99 by five.**
