# Latency, repair and slow disks on separate machines

Unless stated, a run has 14 virtual machines of 4 cores with one node and its daemon each, 1,024 partitions, and one machine of 8 cores for the generator and
the three controllers. The load is `archive` at 6,720 ops/s (480 for each node) on 50,000 Zipf keys of 4 to 64 KiB, 30% of them cold. Latencies are p50/p99 in ms.
Each figure is one run. The network is a user-space tunnel on the same cores, and it uses more CPU than the node does.

## The test bed sets much of the tail

The hosts are shared. The median machine lost 0.1 to 0.2 cores to other guests, and the worst up to 3.5 of its 8. Which machine that is changes within minutes.
With one build, the p99 of cold PUT ranged from 49 to 64, and that of the no-op probe from 9 to 17. So only neighbouring runs compare, and a
difference under 10 ms of p99 means nothing. Two generators with equal loads on one cluster saw a p99 of 80 and 139, with no-op probes of 24 and 72.

To size the generators, a second machine sent 50 ops/s at the same time. Objects had 4 KiB.

| Generator | ops/s | Its no-op probe | That of the second machine |
|---|---|---|---|
| 2 cores | 2,500 | 2.4/7.8 | 2.6/7.6 |
| 2 cores | 5,000 | 4.2/32 | 2.8/6.7 |
| 2 cores | 7,500 | 7.7/49 | 2.7/7.6 |
| 8 cores | 4,000 | 2.3/5.4 | 2.8/8.4 |
| 8 cores | 8,000 | 3.1/8.6 | 3.1/9.5 |
| 8 cores | 12,000 | 3.3/9.7; 5.6/31 in an earlier run | 3.3/11 |

Both shapes offer 1,250 to 1,500 ops/s per core without adding latency. For 115,000 ops/s we chose 15 machines of 8 cores.

## Where a cold PUT spent 30 ms

Build `53894c7`. A TCP echo program ran on the same machines beside the load, without the store.

| Without the store | Time |
|---|---|
| One peer, 200 bytes | 2.4/7.5 |
| The first 2 of 4 peers | 2.3/6 |
| 3 peers, 16 KiB each | 3.8/10 |
| The first 10 of 11 peers, 2 KiB each | 4.1/8.5 |
| All 11 | 5.3/11.5 |
| A direct, synchronous write of 8 KiB | 0.6/3.4 |
| `GET /-/live` over loopback, which waits for the node's tick | 0.8/2.8 |

A cold PUT had five sequential round trips, so the tunnel alone takes about 16 ms. A build with timers gave the phases of one node.

| Phase | Time | Round trip without the store, p50 |
|---|---|---|
| Fragments: the 10th put; the write rule; the 12th put | 5.9/10; 7.8/22; 8.6/22 | 4.1; about 5; 5.3 |
| Accepts | 6.5/18 | 2.3 |
| Listing feed | 3.5/8.8 | 2.4 |
| The whole call to the coordinator, with these two | 13.7/34 | 7.1 |
| Gateway | 22.9/49 | 12.4 |
| Client | 30.5/72 | about 16 |

The other 14 ms are two commits, about nine waits for a tick, and queues. The slowest of the 8 data fragments sets the tail of the upload.

## Builds at the archive's rate

Two clusters ran each build once, for 20 s after 20 s of load. CPU is that of the nodes, in µs per operation.

| Build | CPU | Cold PUT | Hot PUT |
|---|---|---|---|
| `53894c7` | 1,082; 1,073 | 31/54; 35/64 | 22/44; 23/44 |
| The listing hint beside the accepts | 1,128; 1,108 | 31/82 (a disturbed machine); 33/57 | 17/52; 20/39 |
| The same, and the commit begins at any 10 fragments | 1,134; 1,103 | 23/40; 29/53 | 15/31; 19/41 |
| Before the change to one poller | 1,140; 1,074 | 32/65; 33/71 | 21/52; 18/49 |
| One poller and a slower standby | 1,079; 1,050 | 37/76; 35/70 | 18/58; 20/47 |

Such a short run ends before the deferred checkpoints and garbage collection. The next runs have 128 partitions and a `checkpoint-interval` of 3.75 s.
A partition then gets as many writes in an interval as with the defaults, and by calculation both builds do that work within the 45 s of warm-up. They alternated, for 40 s each.

| Build | CPU | Calls per operation | Cold PUT | All operations | No-op probe |
|---|---|---|---|---|---|
| `20e8039` | 1,894; 1,817 | 5.3 | 34/71; 30/53 | 12/48; 10/40 | 2.8/12; 2.7/9 |
| `ec13b3c` | 979; 965 | 4.5 | 23/46; 23/44 | 11/34; 10/32 | 3.3/11; 3.0/11 |

That is 0.52 times the CPU at a p99 under 50 ms, which meets the target of 0.55. These are two runs of each build, and not three.

With `53894c7` and objects of 4 KiB, an operation cost 1,600 µs at 286 ops/s for each node, 955 at 571 and 630 at 1,143. So about 0.4 cores of a node do not depend on the rate.

**No gain:** CUBIC in place of BBR, whose pacing we suspected of delaying large messages. Alternating runs gave cold PUTs of 23/40 and 32/72 with CUBIC, and 24/43 and 29/62 with BBR.

## A dead node with 5 million copies

The cluster held 5.6 million cold and 1 million hot objects of 512 bytes: 4.8 million fragments and 0.2 million replicas on each node. It was restarted
from a copy of that data for each run. The load had objects of 4 KiB. One node was killed, and removed as soon as it was down. The target is 5 minutes, at 1.5 times the healthy p99.

| Build | Last move; `ok` | Healthy: all; cold PUT | During the repair: all; cold PUT | Node CPU: healthy; repair |
|---|---|---|---|---|
| `53894c7` | 205 s; 231 s | 13/76; 40/150 | 23/137; 85/223 | 1,870; 2,940 |
| With removals that yield to clients, before `d9f0d6f` | 146 s; 178 s | 9/38; 22/59 | 15/100; 40/155 | 1,050; 2,010 |
| With scans that yield their processor and a slower pace, before `da0d99e` | **365 s; 367 s** | 20/105; 37/146 | Not recorded | 1,030; 1,660 |

The first two runs had no wrong answer and no error through a live endpoint. After the second, all 6.6 million objects were read back and verified.

**Wrong guess:** we expected the 40 million fragment reads to set the latency. But with `53894c7` a node still used 1.5 cores after the last move, and cold PUT took 71/138.
The sweep after the restart and the search for surplus fragments read the record of every blob, one lookup at a time. That was half of the node's CPU, and
it also spoiled that row's healthy figures. Once those jobs yield, the latency returns to normal with the last move.

The second run meets the time, and misses the latency with 2.6 times the p99. Its machines used 2.5 of 4 cores, and the p99 stayed near 100 while repair only verified
and copied nothing. So requests probably wait behind long scans, and not for the network or for free cores.

The third run misses the time, and does not compare with the others: two of its nodes lost half of their cores to their hosts throughout. It copied 20,000 to 25,000 copies per second, against
54,000 to 63,000 in the second. We lost its client report through a mistake, so its percentiles and errors are unknown. By the nodes' metrics, the mean time of a request in the gateway rose from 15.6 to 22.4 ms,
or 1.4 times. In the second run it rose from 7.8 to 20.0 ms. **No run has shown both targets met.**

## Disks capped at 200 IOPS

Build `53894c7`, 20 ops/s for each disk, 20,000 keys, an `audit-period` of 10 minutes, and the page cache dropped before the first of three runs of 40 s.

| Run | Cold PUT | Hot PUT | Hot GET | Commits; disk writes; disk reads per operation |
|---|---|---|---|---|
| 1 | 21/66 | 15/25 | 7/15 | 1.8; 3.3; 0.6 |
| 2 | 21/52 | 15/31 | 7/14 | 1.7; 3.2; 0.2 |
| 3, in which an audit pass began | 22/58 | 16/30 | 8/39 | 1.7; 3.3; 2.4 |

The p99 meets its target of 75 ms. The disks saw 3.3 writes and 1.7 cache flushes per operation, against a target of 2 writes. Half of those writes come from the filesystem, an ext4 without a
journal: 50 spaced synchronous overwrites by `dd` also made 100 writes and 50 flushes, presumably for the inode's modification time. The cap only limits the rate, so
a request within it takes under 1 ms. A hard disk's seek would add to these latencies.

## One faulty node

Build `ec13b3c`. Each fault began about 4 s into a run of 25 s. The faulty node was no endpoint. No request failed.

| Run, in order | All | Cold PUT | No-op probe |
|---|---|---|---|
| Healthy | 10/36 | 20/50 | 2.9/18 |
| Its disk is capped at 20 IOPS | 11/39 | 23/54 | 3.2/12 |
| It loses 10% of the packets that it sends | 13/55 | 26/76 | 3.7/18 |
| Its packets to the other nodes are lost | 13/45 | 26/63 | 4.0/22 |
| Healthy | 15/55 | 28/75 | 4.4/20 |

Against the first run, the p99 of cold PUT is 1.1, 1.5 and 1.2 times as high. But the last healthy run is as slow as the worst fault, so these runs cannot resolve the target of 1.5.
After 20 s of the slow disk, some requests took 1.0 s.

## The scale scenario on 28 nodes

A rehearsal for 240 nodes: 28 nodes in 7 zones, 8,192 partitions, 36 tenants, 117,000 keys of 4 KiB, and 13,440 ops/s from two generators for 300 s.
Half of the daemons pause at 30 s. Two machines are destroyed at 70 s, and removed once they are down. Then two live nodes are drained. At this size each change moves over 60% of the partitions.

| | `53894c7` | `f2795fd` |
|---|---|---|
| Removal of the dead nodes: last move; `ok` | 69 s; 144 s | 50 s; 54 s |
| Drain: last move; `ok` | 83 s; 178 s | 118 s; 122 s |
| All operations; p99.9 | 17/122; 186 | 14/66; 125 |
| Cold PUT | 44/154 | 32/103 |
| No-op probe | 3.4/56 | 3.3/18 |
| Node CPU; calls per operation | 1,245; 5.6 | 1,043; 5.4 |
| Wrong answers; errors through live endpoints; through the dead ones | 0; 0; 132 | 0; 0; 132 |
| Closed loop on the 26 remaining machines, ops/s | 52,100 with 2,800 connections | 76,800 with 5,600 |

All keys were read back after each. The first run had a generator on a busy host, so the latencies do not compare the builds. Both closed loops had a
no-op p99 near 100, so the generators or their tunnels were part of the limit. With `53894c7`, the checkpoints that `ok` needs waited for their
regular time after the last move. They now start at once.
