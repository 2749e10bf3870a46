# The cost of the moves off a dead node

Local figures are single runs of 14 nodes in tmpfs, with 100,000 keys and the archive load on 104 connections, on a 32-vCPU guest with a
load average of 20 to 160. Call counts are reliable. CPU times vary by a fifth between runs, so "extra CPU" compares each profile with the
healthy one of the same cluster, scaled by the time of the S3 handlers. Other changes made the healthy path a quarter cheaper meanwhile.

## The problem

During the repair an operation cost 14% more CPU than on the healthy cluster.

**Wrong guess:** that joint quorums and calls to the dead node make each request dearer. Probes, accepts and puts for each operation rose by 3% or less:
a handoff that replaces the dead primary completes the quorums of both lists. The cost is fixed, about 150,000 calls for 1,390 moves.

| Calls during the repair | Before | After | Change |
|---|---|---|---|
| `register.status` | 32,100 | 8,000 | No pre-vote for the first ballot of an epoch. The merge uses the promises. A move reuses the statuses of the new primaries as its quorum. |
| `register.changes` | 16,500 | 6,900 | No scan if the promises show nothing above what the same replica has settled. Fewer checkpoints. |
| `register.fetch` | 2,900 | 300 | Such a merge ends before the first write arrives. |
| `register.scan` | 10,000 | 6,000 | The daemon reads one primary, because its pass is no evidence. |
| `blob.inventory` | 30,400 | 15,600 | The node copies a small partition in its verification. No survey of changes just before a move. |
| `blob.read_copies` | 11,400 | 6,500 | The same. Those surveys had copied 8,000 fragments to handoffs, which the moves copied again. |
| Seals, marks and commits | 8,400 | 1,700 | No checkpoint just before a move. The one after it is still due, and follows the last move. |
| `register.prepare`, `register.observe` | 18,100 | 17,500 | Two elections remain. |
| CPU of the daemons | 8.0 to 9.0 s | 2.5 to 4.0 s | |

The changes were measured together; each row names those that can affect it. Of the remaining extra CPU of the nodes, a quarter reads 8 fragments for
each lost one, a fifth is the inventory of 12 primaries, and a fifth the scans of records and changes. Those are the repair and its evidence.

## The pace decides the ratio

The pacer gives repair a share of the time, so cheaper steps make it faster and not lighter. With the old constants the moves took 6.5 s instead of 9.6,
and the nodes used 38% more CPU for each operation meanwhile, instead of 20%. With half of that pace they took 11.5 s at 15%, while the healthy path
was already cheaper. With three quarters they took 10.8 s at 37%, in a run in which other jobs cost a third of the throughput. The final minimum of 0.4 steps is 0.6 of
the old pace, and was not measured.

For 5 s the controller had also treated the dead node's partitions as healthy, and started 96 moves in each epoch. A removed node that misses a
heartbeat now counts as down for that purpose only. Marking it down earlier was rejected: a removed node that is down is not expected back, which
lets a move pass over its blobs as lost.

## Five million copies

14 machines of 4 cores at 480 ops/s each, with 5.6 million cold and 1 million hot objects of 512 bytes. Single runs; the healthy cold PUT has a p99 of 59 ms.

| Code | Last move | `ok` | Cold PUT p99 |
|---|---|---|---|
| Before | 205 s | 231 s | 223 ms |
| Sweeps and surplus removals pause by the client rate; verification beside the copying, each at half the pace | 146 s | 178 s | 155 ms |
| Scans yield every 32 steps; two thirds of that pace; checkpoints after the last move | 365 s | 367 s | Not recorded |

The last run is not comparable: two machines lost half of their cores to their hosts, and the healthy p99 was 105 ms. The mean time in a gateway rose
1.4 times in it, against 2.6 times before. The pauses follow the slowest node, so the final pace lies halfway between the last two rows. It was not measured there,
and neither was the gain of the yields alone.

At first, half of the CPU went to the sweep after a restart and to surplus removals, which had only a byte limit. The daemon also copied one page of every
partition in turn, so all finished together, and then waited 10 s for the node's verifications between two pages of the later moves.

The health stayed `attention` for up to 74 s after the last move. It waits for a checkpoint after a device event, and the daemon looked for that device on
the partition's list, which it had left. On 28 machines, `ok` now followed the last move after 4 s.

## Idle repair

`status` waits up to 1 s for heartbeats, which was a third of a measured repair. The benchmarks now poll `ring progress`. The daemon also noticed a new epoch only
after up to 1 s, and the last commit waited for the pause between epochs.

| Objects | Lost | Repair | Reference |
|---|---|---|---|
| 1,000,000 hot of 4 KiB, tmpfs | 213,000 copies | 2.0 s from the first epoch to the last: 107,000 copies/s | 28,300 PUTs/s |
| The same on a disk, on a contended host | 213,000 copies | 3.0 s from `node remove`: 71,000 copies/s | 24,500 PUTs/s |
| 700 hot of 8 MiB, 6 nodes | 2,876 MiB | 4.35 s: 661 MiB/s | 741 MiB/s for 16 `dd` that copy another node's files with `O_DIRECT` |
| 640 hot of 8 MiB, 14 nodes | 979 MiB | 2.8 s: 350 MiB/s, with about 1.2 s for epochs and empty partitions | 620 and 720 MiB/s |
| 1,536 hot of 8 MiB, on a contended host | 2,817 MiB | 7.3 s: 386 MiB/s | None for its reads; 4 `dd` wrote 1,437 MiB/s afterwards |
| 1,300 cold of 8 MiB | 1,209 MiB | 6.3 s: 193 MiB/s | 7.0 s to read 8 and write 1 fragment for each, with one `dd` per file, which understates the disk |

## Not done

| Option | Reason |
|---|---|
| Rebuild a fragment from the plain copy in the node's memory | It would save a third of the benchmark's extra CPU, and nothing for an archive whose objects are not cached. |
| Let the ring promote the first handoff, which holds the copies from the outage | It does so in 1% of the cold partitions. It would save one read and one put for each such copy, but changes two positions instead of one. |
| Keep a ballot across a ring change | A ballot orders by its epoch, and every rule on moves relies on that. An election is now one round. |
| Skip the scan of changes if the voters stay the same | 5% of the calls. It also resolves the proposals of a minority before the verification. |

## Half the time at a short tail

The target was half the time of the third release, at 1.5 times the healthy p99. It is missed.

| Change | Result |
|---|---|
| The flush of the listings follows the paced steps | It waits up to 5 s for a primary that has just died. Inside a step, that raised the mean duration and so every pause. Found by reading, after `dead-node` went from 10.4 to 15.1 s |
| The governor uses all processors while a node serves over 1,000 copies per second | Reasoned: a request of a repair runs for milliseconds on the processor that also serves the clients. Not measured alone |
| Both, and 2.5 times the pace (5eb92cb6, reverted) | `repair-under-load` on a quiet machine: 5.9, 5.4 and 4.9 s, against 6.1, 6.0 and 5.3 s for the third release. The p99 of the slowest operation was 119 to 149 ms against 115 to 175, and about 12 when healthy |

A small cold copy costs 195 µs in the nodes and 33 µs in the daemons. Inventories are a fifth of that, record scans 7% and the reads of copies 6%; no larger part stands out.
In those runs the servers used 16 to 23 of 32 cores, so a faster pace cannot halve the time, and only a slower one shortens the tail.
On loopback a step keeps several cores busy, because it asks 8 to 12 devices at once.

## Slow steps ran 16 at a time

On 14 machines with 70 million uncached objects, none of 5,559 moves had ended after 140 s, `finish_moves` timed out, and devices refused copies of records.
The pacer spaces steps by their duration, which it caps at 500 ms. The first step of a verification copies all records of its partition, which takes seconds there.
So the slower the steps, the more of them ran, and each job advanced 16 partitions in turn. A job now runs only as many partitions as its pace has steps, and finishes each.

That state was not reproduced: on one quiet machine with 4 million cached objects, steps stay short. Three alternating runs at 6,000 operations per second:

| | Partitions left 15 s after the removal | p99 of 25 s, ms; about 13 when healthy |
|---|---|---|
| Before (b110b35b) | 407, 492, 358 | 48, 56, 43 |
| After | 303, 373, 235 | 52, 47, 42 |

The pace still follows the clients' rate and the duration of steps, and not the clients' latency.
