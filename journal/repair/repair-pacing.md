# Repair behind clients, and slow devices

Figures are single runs of `benchmarks/run.sh` with 20,000 or 30,000 keys, on a quiet 32-vCPU guest unless marked as loaded.

## Pacing

A fixed limit of 128 MiB/s was wrong in both directions. On an idle cluster, 4 partitions with 8 blobs each made one system
call per fragment. Under load, small objects cost CPU and hardly any bytes, so the limit never applied.

| | Fixed limit (`d152840`) | Pacer, 16 partitions, 128 blobs each (`7095aeb`) |
|---|---|---|
| `dead-node`: ops/s per core, against the healthy cluster | 0.78 | 0.87 |
| The same: ops/s | 0.77 | 0.87 |
| The same: worst p99 | 2.1 times | 1.5 times |
| The same: time to full redundancy | 6.0 s | 19.3 s |
| `repair-small-cold`, loaded machine: copies per second over PUTs per second | 0.8 | 1.6 |

The cost is a longer repair under full load, so a partition with no margin left is not paced.

Later runs of `dead-node` gave 1.07 (after 18.1 s) and 0.92 (17.5 s). The first is an artifact: the healthy run had 2 s of warm-up, as in
the table. The second had 6 s, and the case now uses 45 s.

| Idle cluster | Repair | Client PUTs |
|---|---|---|
| 100,000 cold objects of 4 KiB | 25,882 copies/s for 3.8 s | 14,942/s |
| 250,000 | 36,398 copies/s for 8.6 s | 12,702/s |
| 500,000 hot objects of 4 KiB | 30,374 copies/s for 4.3 s | 24,300/s |
| 1,024 hot objects of 8 MiB | 571 MiB/s for 3.3 s | `dd` writes 1,546 MiB/s |

These times include the controller's epochs and an election in each of about 1,400 partitions, so short repairs understate the
rate. The 571 MiB/s count the dead node's bytes; the moves copied twice as many.

Later runs with the default key counts:

| Idle cluster | Repair | Reference |
|---|---|---|
| 1,000,000 hot objects of 4 KiB | 58,826 copies/s for 3.7 s | 29,672 PUTs/s |
| 2,048 hot objects of 8 MiB | 444 MiB/s for 8.2 s | The PUTs before it wrote 975 MiB/s to the disk, and a short `dd` 3,901 |

About 1.5 s of each is the wait for two epochs and the daemons' polls. In one trace, the last 31 moves waited 3.4 s, probably for a retry after 2 s;
the first retry now follows after 250 ms. Its own gain was not measured, and the storage format changed between the two tables.

A large repair also reads each byte from the disk, because blob files bypass the page cache. With 4 readers and 4 writers, `dd` moved
880 MiB/s each way, against 1,560 for writes alone. So on one shared disk the roofline is about 56% of the write rate. The large
case made 1,291 copies where about 910 were lost, probably because the repair of recent writes had already copied some to handoffs.

**Failed attempt.** Reading whole replicas with `O_DIRECT` left a repair of 2 GiB at 3.9 s.

A controller that targets a queueing delay was rejected, because its target would differ between flash and rotating disks.
Spacing the steps by their own duration needs no such constant.

**A mistake.** The request for the client rate first had the usual timeout of one minute, and all steps wait for it. One lost
request would have stopped repair for that minute. It now has 500 ms.

## Starting moves

In `rebalance`, p99 rose 2.35 times, nearly all of it in the first two seconds, when about 1,000 partitions became joint at once.
With at most 48 healthy partitions of each ring for each epoch, it rose 1.67 times, and the moves took 12.7 s instead of 10.7.
Partitions with a device down have no such limit.

## Slow devices

A cold PUT touches 12 of 14 devices. With one slow disk, 86% of the latency samples were that disk's, so the hedge delay rose
to its latency and hedging stopped. The samples of the register included the hedge delay itself, which also diverges once a
quarter of the rounds hedge. Now the sample is the latency of the reply that ends a round, and a device that is persistently late
is hedged at once.

**Failed attempt.** "Late" first meant beyond the hedge delay. At 70% of the peak that delay is, by calculation, about 140 ms for
cold PUTs, so a disk with syncs of 100 ms was not reliably recognized: cold PUT p99 was 371 ms against 131 ms. "Late" now means 4 times the mean of single replies.
Cold PUT p99 is then 67 ms against at most 48 ms. Hot LIST had 109 ms, probably because a shard commits on its own disk before it lists.

`kill-and-pause` had no error, a worst p99.9 of 301 ms, and a worst p99 of 146 ms (55 ms healthy) in a run of 5 s. The p99 of all
operations was 167 ms in the second of the faults and 42 to 63 ms in the others.
