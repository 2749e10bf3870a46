# 24 devices on each node

**Problem.** Every large run had had one device per node. The target is 240 nodes of 24 devices with 65,536 partitions on one 32-core machine: `ok` within
2 minutes of a start and of a crash of every process, and below 2% of a core per idle node. All runs below used tmpfs, on a machine with a load average of 50 to 300
from other work. So CPU times and request counts are comparable, and wall times are upper bounds.

## Idle cost

14 nodes with 3,822 partitions have the full count of replicas on each device. Each column is one run, 15 to 50 s after 1,200 PUTs.

| Per node | Before | After |
|---|---|---|
| CPU in the profile | 2.15% | 0.88% |
| CPU in `/proc`, which included the checkpoints of the PUTs | 4.2% | 2.9%, and 0.9% once those had ended |
| CPU to start | 1.7 s | 0.65 s |
| Anonymous memory | 124 MiB | 62 MiB |
| Disk space | 245 MiB | 13 MiB |

The changes were measured together. Their shares are those of the first profile.

| Cause | Share | Change |
|---|---|---|
| `Status` sampled the filesystem, with a goroutine, `statfs` and two `stat`, four times a second for each device | 24% | A device without a commit since its last sample leaves that to its probe. A full one still samples at once, and so does each write. |
| The watchdog of each device woke four times a second | 7% | It checks only while a call runs. |
| The reclamation of each index woke every second | 4% | It waits until an estimate has no free space. |
| Waking threads for all these | most of 36% | |
| Scans of all replicas copied a map | 2% of their 15% | An append-only list. The scans remain, and are now a third of the idle cost. They grow with partitions, not devices. |

**Not removed:** the probe, every 15 s. Without it an idle disk that hangs would count as healthy.

**Restored:** one sample for each heartbeat. An independent test renamed the directory of an idle device, which stayed online for 12 s, until its probe.
`status` and `node can-stop` rely on a new heartbeat, so that must be as recent as before. The figures above lack this sample, which is a quarter of the former ones.

**Space.** 5,760 logs of 8 MiB and reserves of 2 MiB are 57 GB. A log that grows on demand would lose its reason, which is that a commit allocates nothing. So the size became
a key, and `ringstore dev` divides one log among a node's devices.

## One memory limit

Each device had limits that added up to about 490 MiB, which is 11.5 GiB for 24.

| Option | Result |
|---|---|
| Divide the sizes of one device by 24 | Flushes of 680 KiB. Four of them rewrite a base level of 48 MiB, which is 18 times their size instead of 0.75. Rejected by that estimate. |
| One Pebble cache and one pool of write buffers, shared on demand | A hung disk could hold the pool, and the rings already balance the load. Rejected without a run. |
| Equal shares of 1 GiB, with the earlier sizes as upper bounds | Chosen. One device keeps its write buffer and value cache, and each of 24 flushes 11 MiB. |

The effect of the smaller caches on the throughput of a full node of 24 devices was not measured.

## A crash of every process

20 nodes needed 3.7 s of CPU each, so I expected 35 s for 240 on 32 cores. **That guess was wrong:** they needed 14 s each with their daemons, and 265 s.
Two kinds of work failed on recovering partitions and were repeated at a fixed rate. So the longer the recovery took, the more of the processors they took from it.

- The daemons scanned each partition for its survey. At 60 nodes, one node received 9,022 scans and refused 6,835, beside 10,700 requests of the recovery itself.
- The leader's background barrier began 10 to 20 s after the last start, and ran an election for each partition.

Both now wait while recoveries finish, and resume when those stall, so a partition that cannot recover blocks nothing. The scans of a disk with lost data do not wait.

| | Before | After |
|---|---|---|
| 60 nodes: scans received by one node, and refused | 9,022, 6,835 | 2,327, 162 |
| 60 nodes: CPU of a daemon until `ok` | 0.82 s | 0.33 s |
| 240 nodes: CPU of all processes until `ok` | 3,460 s | 1,730 s |
| 240 nodes: time until `ok`, with 11 to 13 cores left by other work | 267 s | 155 s |

The barrier's change was not measured by itself. The start of the new cluster took 40 and 52 s in those runs, and an idle node 1.1% of a core and 76 MiB.

**Left.** The traffic of the recovery makes each node move its heap to huge pages, which took 12% of its CPU and doubled its memory.

## The barrier

A revocation at 240 nodes took 0.14 to 0.74 s. One of six timed out, while `status` took 5 s too; its cause was not established.
After the crash, each of 131,072 partitions needs a settlement. Five revocations timed out in the first 50 s after `ok`, and the sixth took 0.39 s. At 60 nodes only the first did.
A recovery could count as that settlement. That changes the protocol, and was not tried.

## The leader

`BenchmarkScale` shares one process among controllers and followers, so it cannot tell the leader's CPU. `BenchmarkRebalance` gives each controller a process.
At 1,000 nodes of 24 devices the leader averaged 0.63 cores over a whole run. Of that, 8% rebuilt the member list 20 times a second only to learn that moves were still
pending, and 5% searched 24,000 heartbeat entries as often for lists that exist only after a restore. Without these, the rebalance takes 0.44 cores. The two figures cover different
periods and loads of the machine. The largest remaining part is the encryption and sending of each delta to 2,000 followers.

## The scenarios

The three scenarios of the brief passed with 14 nodes of 24 devices. `paused-transition` did not: it found no violation, but 1,436 copies in place of 720 were left at
its timeout of 148 s, although one device per node collects them in 30 s. A node plans the removals of one device at a time, and that scenario delays each plan by 5 s, so
one pass over 24 devices takes 120 s. With several devices the scenario now restarts its daemons without that delay, once the held requests have been sent.
One run with 14 nodes of 24 devices then passed with the same timeouts, and collected the copies in about 105 s on a busy machine. The default case is unchanged.

A device with under a tenth of its space free still samples it ten times a second, because each sample wakes the flusher, which takes the next.
