# 240 machines, and the last runs on smaller clusters

**Problem.** The first release missed its p99 and its ceiling at 240 machines, in runs shorter than a cycle of checkpoints, and without a measure of the test bed's share.

[scaling.md](../../docs/scaling.md) has the method, and [measurements-on-machines.md](measurements-on-machines.md) the rehearsals. This page has every run.
Latencies are p50/p99/p99.9 in ms, and CPU is in µs per operation. No generator was left out of a run or of a figure, except in the column that says so.

## 240 nodes, `e607416`

Health was `ok` 19 to 22 s after the start, and 1 million keys took 10 s to write. The runs are in order. From the third on, 238 nodes were endpoints and 236 held data.

| Run | ops/s | All operations | Cold PUT | No-op | p99 of the half of the generators with the lower no-op p99 | CPU: node; machine | Calls per operation |
|---|---|---|---|---|---|---|---|
| Healthy, 30 s | 115,002 | 16/81/138 | 33/113/175 | 4.5/34 | 69 | 1,038; 3,715 | 5.1 |
| Faults, 300 s | 114,979 | 16/84/165 | 34/115/215 | 4.4/32 | 73 | 1,074; 3,750 | 5.2 |
| 50 connections per node | 259,848 | 48/158/241 | 92/210/479 | 19/63 | 151 | 782; 2,252 | 5.0 |
| 100 | 298,601 | 74/222/320 | 134/283/408 | 33/102 | 219 | 702; 1,976 | 4.9 |
| 200 | 320,529 | 143/369/518 | 223/447/606 | 84/189 | 352 | 690; 1,869 | 4.9 |
| Half of the rate, 15 s | 57,492 | 10/52/133 | 22/99/204 | 3.0/14 | 48 | 1,699; 5,420 | 5.4 |
| 30 generators, 30 s | 114,991 | 14/82/204 | 33/137/317 | 3.5/28 | 86 | 1,136; 3,804 | 5.4 |
| 30 generators, 100 connections | 323,821 | 73/268/426 | 163/363/569 | 17/64 | 274 | 713; 1,829 | 4.9 |
| 30 generators, 200 connections | 380,423 | 109/391/660 | 239/516/946 | 26/109 | 395 | 643; 1,622 | 4.8 |

No run had a wrong answer, an error through a live endpoint or a crash. All keys were verified after the fifth run (999,990) and after the last (1,999,980).
One run of `20e8039` on other machines, with 8 generators, had cost 1,830 µs and reached 209,000 ops/s. It did not alternate with these.

The p99 of each generator in the run with faults, ordered by that of its no-op probe:

| No-op | 20 | 21 | 21 | 21 | 24 | 26 | 29 | 30 | 30 | 31 | 34 | 35 | 36 | 39 | 63 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| All operations | 66 | 69 | 73 | 70 | 68 | 70 | 84 | 81 | 75 | 86 | 81 | 79 | 79 | 115 | 121 |

| Seconds | Phase | p99 of each 10 s |
|---|---|---|
| 0 to 30 | Healthy | 70 to 72 |
| 30 to 70 | 120 daemons are paused | 75 to 81 |
| 70 to 100 | Two machines are destroyed; 12,506 partitions move in 20 s | 81 to 84 |
| 100 to 180 | No move | 60 to 70 |
| 180 to 190 | No move | 90 |
| 190 to 260 | Two nodes drain; 12,513 partitions move in 70 s | 87 to 105 |
| 260 to 300 | No move | 99 to 127 |

**Wrong guess: that the faults would set the tail.** The worst intervals had no move. In them, three of the four slowest gateways lost 1.3 cores each to their hosts, and their mean time per
request was 36 to 46 ms, against a median of 12 over the run. At 140 s the slowest had 18 ms.

**Wrong guess: that the generators would set it.** 15 were chosen so that each stayed below the rate at which one had added latency. 15 more left the p99 at 82.
That run had 269 machines, and above 256 the tunnel delays the first packet to an idle peer, so it does not compare exactly.

The generators did limit the ceiling. At 200 connections the no-op p50 was 84 of 143 ms, which is why the second 15 were added. They brought their own keys and tenants,
so the busiest key had half of its former share. The last run is the only one above the target of 350,000, and it was not repeated.

| Profile of two nodes | 115,000 ops/s | 380,000 ops/s |
|---|---|---|
| System calls | 38% | 27% |
| Writing RPC frames, with TLS and the system call | 19% | 14% |
| S3 handler | 15% | 18% |
| Group commit | 13% | 7% |
| Go's scheduler | 3% | 9% |
| Allocation; garbage collector's workers | 4%; 1% | 5%; 1% |
| Cores of the mean machine: node; all else | 0.50; 1.28 | 1.03; 1.56 |

The rows overlap. At the ceiling, a request waited 104 ms in the median gateway while 1.4 cores were idle. Whether it waited in the tunnel or in the node was not separated.

### Seen, and not fixed

- The drain had finished all but 18 moves after 50 s, and those took another 20 s or more. The cause is unknown.
- 65 daemons logged `invalid progress`, at most once for each policy. The node returns that for a partition that it does not know, so they probably had the first ring before their node did. The pass is repeated.
- The moves caused about 950 warnings `permits are stopped while a change waits`, which is expected behaviour.
- After the closed loops, health was `attention` for a few minutes, with 29 copies on handoffs at the time that we looked. It was `ok` at the end. `status` counted 5,346 refused removals.

## 14 nodes, `1d258ea`

| Run, in order | Node CPU | Machine | Calls | All operations | Cold PUT | No-op |
|---|---|---|---|---|---|---|
| `20e8039` | 1,921 | 3,844 | 5.3 | 10/36/48 | 28/49/63 | 2.6/9 |
| `1d258ea` | 1,024 | 2,904 | 4.5 | 9/33/50 | 21/46/66 | 2.5/8 |
| `20e8039` | 1,908 | 3,798 | 5.4 | 10/40/55 | 29/57/74 | 2.1/8 |
| `1d258ea` | 1,019 | 2,878 | 4.5 | 10/36/63 | 24/54/88 | 2.4/11 |
| `20e8039` | 1,922 | 3,826 | 5.3 | 11/39/53 | 29/53/75 | 2.3/8 |
| `1d258ea` | 983 | 2,904 | 4.5 | 9/30/41 | 21/40/50 | 2.4/9 |

Hot GET has a longer tail than before: a p99 of 25 to 28, against 21 to 23.

The dead node's healthy run began 60 s after the fill. In its last 10 s the p99 was 34, so the baseline of 44 may be too high and the ratio of 2.3 too low.

| Seconds; the removal is at 12 | Copies per second | p99 of each 20 s | Node cores |
|---|---|---|---|
| 20 to 140 | 32,000 to 40,000 | 99 to 113 | 1.0 to 1.2 |
| 140 to 180 | 20,000, then 7,000 | 107 to 112 | 1.0 to 1.1 |
| 180 to 220 | 3,200, then 700 | 91 to 96 | 0.8 to 0.9 |
| 220 to 240 | 0 | 72 | 0.7 |
| 240 to 260, `ok` at 242 | 0 | 54 | 0.6 |

50 requests were lost with the killed endpoint. The runs with capped disks and with one faulty node are complete in scaling.md, except that the first capped run
had 2.3 commits per operation and one LIST of 214 ms.

## Density, `1d258ea`

2.5 million objects took 80 s with 17,045 retries, and 22.5 million more 732 s with 182,678. The GETs of the larger store cover those 22.5 million. A node then used 4.9 to 5.2 GiB of disk.
[The first release](first-release-scaling.md#density) had reached 44,000 PUT/s in runs of 10 s, and 33,000 over its fill with faults. These 31,000 are lower, but from other machines; the builds were not compared.

| Replicas per node | GET/s | Disk reads per GET | p99 | Most cores that a node lost to its host |
|---|---|---|---|---|
| 1.5 million | 48,289; 50,857; 51,008 | 0.60; 0.53; 0.52 | 64; 47; 67 | 0.7; 0.8; 0.7 |
| 15 million, first series | 36,200; 40,300; 46,200 | 1.71; 1.82; 1.29 | 137; 101; 77 | 1.0; 0.6; 0.7 |
| 15 million, second series | 40,730; 30,216; 33,628 | 1.74; 1.94; 1.96 | 88; 172; 174 | 0.5; 1.7; 1.4 |

**A mistake.** The first series would meet the target, with -21%. But the generator needed about 20 s for its state file in each run, so the drops of the page cache did not directly precede the runs.
The second series used `--start-at`, and is the published one. In the first 0.3 s of the first series, the generator found no endpoint that answered its probes, and counted 3,000 errors of
dead endpoints. No node had stopped, and the cause is unknown.

## Method and summary of the run on 240 nodes

240 nodes of 4 cores in 12 zones have 65,536 partitions, 300 tenants and 1 million keys of 4 KiB. The three controllers share one machine.
Each of 15 generators of 8 cores runs:

```sh
ringstore bench --endpoint ALL_NODES --tenants-file tenants.json --state archive.state --cold-share 0.3 --size 4KiB \
  --keys 66666 --rate 7666 -c 1200 --probe-timeout 2s --warmup 10s -d 300s
```

| Time | Event | Result |
|---|---|---|
| 29 s | Half of the daemons are paused until the end | Others take over their work |
| 70 s | Two machines are destroyed, and removed 7 s later. 9.5% of the partitions move | Health is `ok` 23 s after the removal |
| 191 s | Two live nodes are drained. Another 9.5% move | Health is `ok` after 72 s |

The cluster served 34.5 million operations at the full rate. 150 requests were lost with the two destroyed endpoints, and no other failed.
Every key was then read back. With so few objects, the times above are the cost per partition and not that of copying data.

| | p50 | p99 | p99.9 | p99 of a healthy run of 30 s |
|---|---|---|---|---|
| All operations | 16 | **84** | 165 | 81 |
| Hot GET; cold GET | 14; 15 | 75; 71 | 152; 143 | 71; 74 |
| Hot PUT; cold PUT | 22; 34 | 98; 115 | 198; 215 | 89; 113 |
| Cold LIST, the slowest operation | 29 | 123 | 261 | 114 |
| No-op probe | 4.4 | 32 | | 34 |

The p99 of a single generator ranged from 66 to 121, and that of a 10 s interval from 60 to 127. The longest request took 1.8 s.

**The p99 misses its target with or without the faults.** Its lower bound here is the no-op probe, which takes 32 of the 84 ms for one round trip.
A GET needs at least two round trips, a hot PUT three and a cold PUT four. A machine used 1.8 of its 4 cores: 0.52 for the node, which is 1,074 µs per operation,
and 1.3 for the tunnel and kernel. System calls are 38% of the node's profile. The slow gateways are those whose hosts take CPU time
from them (correlation 0.74). At half of the rate the p99 was 52, and with twice as many generators 82. The node's own share of the tail was not isolated.

### The ceiling

The same mix runs in a closed loop for 15 s through the 238 remaining nodes. The 30 generators use 2 million keys. No request failed.

| Generators | Connections per node | ops/s | p50; p99 | No-op p50 | CPU µs per operation: node; whole machine |
|---|---|---|---|---|---|
| 15 | 100 | 298,600 | 74; 222 | 33 | 702; 1,976 |
| 15 | 200 | 320,500 | 143; 369 | 84 | 690; 1,869 |
| 30 | 100 | 323,800 | 73; 268 | 17 | 713; 1,829 |
| 30 | 200 | **380,400** | 109; 391 | 26 | 643; 1,622 |

With 15 generators, the no-op probe is over half of the latency at 200 connections, so the generators' machines limit the rate. With 30, a node's machine used 2.6 of its 4 cores, 1.0 of them for
the node. At that cost all cores would serve 590,000 ops/s. The rate still rose with the connections, and more were not tried. The goal of 460,000 was not reached.
