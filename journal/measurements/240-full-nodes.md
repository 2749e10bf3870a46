# 240 full nodes

**Question.** Does the archive's load hold when 240 nodes are full? The [rehearsals](full-nodes-rehearsal.md) had the objects and the load of a node, but only 13 peers.
They cannot show the cost of 239 connections per node, of 65,536 partitions at the controllers, or a repair that spreads over the whole cluster.

**Answer.** Not on these machines. The cluster served the rate and gave no wrong answer, but its tail was seconds long, and one request in 6,000 failed.

[scaling.md](../../docs/scaling.md) has the method. One cluster ran for 47 minutes, which took 860 core-hours, twice the plan. The rest went to
[finding and changing what a slow node does](../performance/backlog-of-a-slow-node.md) on the running cluster, which has the short runs before these.

## The test bed

The hosts were oversubscribed. The no-op probe had a p99 of 200 to 250 ms, against 32 on the [earlier 240 machines](240-machines.md) and about 21 in the rehearsal of the same day.
During the run with faults, 36 machines lost over one of their 4 cores to their hosts, 12 of them over 1.5, and the worst 2.2. A node's share of the load needs about 2.4 cores, half of them for the tunnel and the kernel.
So a twentieth of the nodes were overloaded throughout, and 12 fragments meet one of them in almost half of the cold writes. Which machines these were changed over minutes.

## Runs, in order

Latencies are p50/p99 in ms. Each run was made once.

| Run | Code | Operations | Latency | No-op | Errors at live endpoints |
|---|---|---|---|---|---|
| Uniform GETs at 90,000/s, 12 s; 9,000 were never sent | `08ec1e2c` | | 33/2,671 | 6/259 | 0 |
| Healthy, 25 s | `c4b82b3e` | 2,928,175 | 64/1,819 | 7/198 | 101 |
| Faults, 300 s | `c4b82b3e` | 34,969,945 | 124/7,340 | 10/201 | 5,936 |
| Reading back the written keys, during repair | `c4b82b3e` | 10,294,091 | 47/295 | | 68; 11 of 30 generators gave up |
| Half of the rate, during repair, 40 s | `c4b82b3e` | 2,333,650 | 27/471 | 4/171 | 74 |
| Reading back again | `746d52c0` | 10,860,059 | 31/227 | | 0 |
| Closed loop on 1 million cached keys, 15 s, all daemons paused, one more node down | `746d52c0` | 4,083,173 | 130/852 | 7/251 | 121 |

No run had a wrong answer. The keys that the first read-back could not get lay in partitions with an overloaded voter; in those that we looked at, a destroyed node was another. The second read all of them.
The closed loop finished at most 272,000 operations a second, if its late replies are counted into the 15 s. It had 15 generator machines, with which the earlier cluster reached 321,000.

| Seconds of the run with faults | Event | Median p99 of a second | Repaired copies/s |
|---|---|---|---|
| 0 to 60 | Half of the daemons are paused at 25 s | 1,500 to 2,200 | |
| 60 to 170 | Two machines are destroyed at 60 s, and removed at 80 s | 2,800 to 14,100 | 35,000 to 50,000 |
| 170 to 300 | 12,655 of the 131,072 partitions of both rings are moving or waiting | 900 to 2,200 | 40,000 to 52,000 |

The p99 of 14 s came mostly from a few generators that fell behind their schedule; that of the median generator was 3.2 s for the whole run. Without load, repair wrote 450,000 to 660,000 copies a second.
`status` counted 56 million degraded objects 3 s after the removal, and 4 million 7 minutes later, with half of the daemons still paused.

## Seen, and not fixed

- **Three slow nodes were killed at their memory limit** of about 2.9 GiB, two of them again within two minutes of their restart. With the limit lifted, those two peaked at 1.9 and 2.9 GiB.
  So the cluster never returned to `ok`: at the end 424 partitions were still moving, and one node was down.
- Seeding took up to 282 s, against 135 in the rehearsal. The first survey had not ended 6 minutes after the start, when the load began.
- Before any load, `status` showed up to 512 degraded objects for a while. Slow nodes that missed an inventory are the likely cause.
- The estimate of degraded objects jumps by a node's share whenever a slow node is marked down.
- A restart of all 240 nodes and daemons by SIGTERM was `ok` within a minute of their start, twice.

**Wrong guess:** that a rehearsal with a node's full load predicts the whole. Fourteen machines had no slow one. The largest gap is now how the cluster treats a node with half of the capacity that it needs.
