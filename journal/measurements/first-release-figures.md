# Figures of the first release

The figures that were published with `20e8039`. [performance.md](../../docs/performance.md) has the current ones.

## Method

Each figure comes from a [benchmark case](../../docs/benchmarks.md) on an otherwise idle virtual machine: 32 AMD EPYC vCPUs, 128 GiB, and one
virtio disk with ext4 and no journal. All nodes and the [load generator](../../docs/bench.md) share it. Settings are the defaults: syncs, TLS between
nodes, checksums, listings and daemons are on. Every answer is verified. None was wrong, and live gateways returned errors only under overload.

- Figures are the **median (worst) of three runs**. A percentile is that of the slowest operation and policy.
- The mixes and the fault cases are *sustained*: 10 s after 35 s of load on 100,000 Zipf keys, so checkpoints and garbage collection run.
- The peers are Ceph RGW 16.2 and SeaweedFS 4.18, with 3 replicas. SeaweedFS does not sync, and gets uniform keys because popular keys stall it.
  They run for 6 s on 10,000 keys. Each round counts the faster of two connection counts, whatever its p99; other counts may be faster.
- A ratio to a peer divides the medians. Its worst value is that of the worst round.

The [commands](#commands) have two parts. The first ran at `8c017e5`, alternating with the peers and with `3dc792b`, the first end-to-end commit.
The second ran on another such machine at `8c21f3a`, which adds three fixes for full filesystems.
The [journal](sustained-measurements.md) has the single runs and the calibration.

## Targets

| Work | Required | Goal | Measured | Result |
|---|---|---|---|---|
| Hot 4 KiB mix, 5 nodes, p99 ≤ 50 ms | 10x Ceph, 4x SeaweedFS | 115,000 ops/s, 150 µs | 92,038 ops/s (91,082); 17.5x (17.3) and 9.7x (8.2); p99 37 ms (37); 239 µs (242) | Met; goal missed |
| `archive`, 14 nodes, p99 ≤ 50 ms | 5x Ceph, 2x SeaweedFS | 10x, 4x | 29,590 ops/s (28,996); 6.4x (5.8) and 3.3x (2.7); p99 38 ms (39) | Met; goal missed |
| The same with 1% of objects of 1 to 4 MiB | 5x, 2x | 10x, 4x | 20,344 ops/s (16,247); 4.5x (3.5) and 1.9x (1.4) | **Missed** |
| Cold 4 KiB mix, p99 ≤ 50 ms | 3x replicated Ceph | 6x | 20,916 ops/s (20,649); 4.0x (3.9); p99 47 ms (51) | Met, except for the p99 of one run; goal missed |
| 8 MiB PUT | 80% of the disk over the redundancy factor | Half the best peer's CPU | Hot 86% (72%), cold 84% (74%); 0.69 and 0.52 of Ceph's CPU | Met in two runs of three; goal missed |
| Multipart PUT | The same | The same | Hot 69% (52%), cold 48% (45%); 0.73 and 0.60 of Ceph's CPU | **Missed** |
| 8 MiB GET, uniform keys | The fastest peer | 2x | Hot 1.01x (1.01), cold 0.91x (0.91) SeaweedFS | Hot met; **cold missed**; goal missed |
| Ranged GET, uniform keys | The fastest peer | 2x | Hot 1.9x (1.8), cold 1.7x (1.6) SeaweedFS | Met; goal missed |
| One node dead, during repair | 80% of healthy ops/s per core | 90% | 85% (84%); p99 40 ms (42); redundant after 10.8 s (11.2) | Met; goal missed |
| One node killed, one paused, 70% load | p99 ≤ 50 ms, p99.9 ≤ 500 ms, no error | p99.9 ≤ 150 ms | p99 83 ms (154); p99.9 144 ms (262); no error | **p99 missed**; the rest met; goal met in two runs |
| Slow disk, 70% load | p99 ≤ 2x healthy | 1.3x | 0.82x (6.41) | Goal met in two runs; **missed in the third** |
| 8% rebalance, 70% load | p99 ≤ 2x healthy | 1.3x | 1.11x (1.39) | Met; goal met in two runs |
| 3x overload | 85% goodput, bounded memory, quick 503s, quiet tenant unharmed | 95% | Goodput 110% (96%); RSS 388 MiB (404); p99 of refusals 1,032 ms (1,049); quiet tenant: no error, p99 183 ms (184) | Goodput goal and memory met; **both latencies missed** |
| One popular key, 5 s | No slower than uniform keys | | 115,772 ops/s (115,071) against 93,670 (92,543) | Met |
| Idle repair, 8 MiB | 60% of the disk | 85% | Hot 22% (21%), cold 8% (7%) | **Missed** |
| Idle repair, 4 KiB | 2x the PUT rate | | Hot 1.04x (0.87), cold 1.58x (1.56) | **Missed** |

## Small objects

| Case | Store | Connections | ops/s | Server CPU, µs per operation | p99 ms |
|---|---|---|---|---|---|
| `hot-mix` | ringstore | 768 | 92,038 (91,082) | 239 (242) | 37 (37) |
| | `3dc792b` | 384 | 43,408 (42,279) | 556 (572) | 44 (45) |
| | `3dc792b` | 768 | 46,679 (44,316) | 528 (559) | 79 (82) |
| | Ceph | 64 | 5,252 (4,989) | 3,262 (3,309) | 136 (167) |
| | SeaweedFS | 256 | 9,502 (9,206) | 1,630 (1,693) | 74 (88) |
| `archive` | ringstore | 192 | 29,590 (28,996) | 694 (713) | 38 (39) |
| | ringstore | 256 | 31,838 (31,520) | 663 (675) | 50 (52) |
| | `3dc792b` | 128 | 20,449 (20,234) | 1,176 (1,186) | 38 (40) |
| | `3dc792b` | 192 | 21,549 (21,316) | 1,129 (1,143) | 55 (56) |
| | Ceph | 32 or 64 | 4,647 (4,273) | 3,233 (3,461) | 144 (150) |
| | SeaweedFS | 256 | 8,996 (8,589) | 1,650 (1,817) | 61 (73) |
| `archive-large` | ringstore | 192 | 20,344 (16,247) | 829 (858) | 133 (134) |
| | Ceph | 64 | 4,526 (3,816) | 3,537 (3,604) | 148 (188) |
| | SeaweedFS | 256 | 10,605 (9,390) | 1,605 (1,782) | 100 (2,015) |
| `cold-mix` | ringstore | 192 | 20,916 (20,649) | 957 (991) | 47 (51) |

Ceph failed 12 to 26 requests in each run of the two archive loads.

## One node dead

The archive load at 104 connections, from `kill -9` and `node remove` until full redundancy, which took 10.8 s (11.2).

| Phase | ops/s | Per server core | p99 ms | p99.9 ms |
|---|---|---|---|---|
| Healthy | 21,969 (17,102) | 1,155 (1,014) | 32 (65) | 45 (84) |
| During repair | 18,594 (17,102) | 978 (887) | 40 (42) | 57 (94) |

## Large objects

Runs of 8 s for writes and 5 s for reads, on 14 nodes. `dd` wrote 1,707 to 2,101 MiB/s before and after the writes; a round's percentage uses its mean.
The peers wrote only 1.5 or 2 GiB. Each cell is MiB/s, and then the median CPU time of an operation in ms.

| Work | Hot | Cold | Ceph | SeaweedFS |
|---|---|---|---|---|
| PUT of 8 MiB | 530 (489); 80 | 1,074 (914); 61 | 456 (411); 117 | 815 (793); 185 |
| Upload of 4 parts of 8 MiB | 422 (351); 347 | 608 (591); 282 | 182 (149); 473 | 739 (606); 713 |
| GET, uniform | 7,687 (7,468); 22 | 6,913 (6,634); 26 | | 7,580 (6,929); 20 |
| GET, Zipf | 10,217 (10,075); 14 | 10,049 (9,752); 15 | 1,874 (1,795); 20 | |
| 64 KiB range, uniform | 2,544 (2,506); 0.49 | 2,255 (2,115); 0.57 | | 1,342 (1,180); 1.0 |
| 64 KiB range, Zipf | 3,103 (3,055); 0.37 | 2,674 (2,519); 0.45 | 601 (577); 2.1 | |

The reads cover 1 GiB, of which each gateway's [cache](../../docs/blobs.md#read-cache) holds a quarter. Uniform reads of more data gain less from it.

## Faults

The archive load in an open loop, at 70% of the peak that the same cluster reached with 192 connections.
`slow-disk` then delayed each sync by 100 ms.
The healthy phase of the last two rows directly follows the overload, which may raise its p99 and so lower their ratios.

| Case | Offered ops/s | Healthy p99 ms | p99 ms | p99.9 ms |
|---|---|---|---|---|
| `kill-and-pause`, 20 s | 19,284 (15,325) | 51 (79) | 83 (154) | 144 (262) |
| `slow-disk` | 18,356 (12,446) | 62 (63) | 51 (395) | 170 (475) |
| `rebalance`, moved in 16.3 s (19.7) | 18,356 (12,446) | 62 (63) | 70 (86) | 96 (123) |

## Repair on an idle cluster

`dd` wrote 2,048 MiB/s (1,905). The key counts are half of the cases' defaults.

| Objects | Seconds | Repair | Client PUTs |
|---|---|---|---|
| 1,024 hot, 8 MiB | 3.4 (3.9) | 463 MiB/s (453) | 565 MiB/s (425) |
| 1,024 cold, 8 MiB | 5.4 (5.6) | 164 MiB/s (158) | 1,140 MiB/s (1,023) |
| 500,000 hot, 4 KiB | 3.2 (3.8) | 33,897 copies/s (28,941) | 33,349/s (28,915) |
| 150,000 cold, 4 KiB | 4.3 (5.3) | 32,273 copies/s (26,917) | 19,832/s (17,274) |

## Other operations

**Two runs** of 3 or 4 s or of a fixed operation count, shown as a range; `head` and `copy` have three. They end before checkpoints and
garbage collection begin, so they overstate sustained rates. Objects have 4 KiB on 5 nodes and 4 to 64 KiB on 14, unless the name gives a size.

| Case | Nodes | ops/s | Worst p99 ms | Worst CPU µs |
|---|---|---|---|---|
| `head` | 5 | 156,149 (150,918) | 12 | 130 |
| `copy` | 5 | 39,800 (39,162) | 35 | 546 |
| `delete` | 5 | 62,477 to 64,694 | 31 | 334 |
| `delete-objects`, 10 keys each | 5 | 5,169 to 5,494 | 29 | 3,560 |
| `list-delimiter` | 5 | 28,202 to 28,269 | 6 | 380 |
| `signed` | 5 | 99,890 to 102,237 | 30 | 212 |
| `chunked` | 5 | 96,097 to 101,082 | 32 | 217 |
| `https` | 5 | 94,552 to 98,353 | 31 | 224 |
| `hot-mix-64k` | 5 | 30,814 to 30,848 | 34 | 613 |
| `write-heavy` | 14 | 14,941 to 15,700 | 39 | 1,251 |
| `uncached-reads` | 14 | 13,077 to 13,345 | 49 | 1,184 |
| `copy-large` | 14 | 676 to 719 MiB/s | 1,221 | 89,818 |
| `signed-large` | 14 | 651 to 740 MiB/s | 1,040 | 95,331 |
| `chunked-large` | 14 | 644 to 679 MiB/s | 1,401 | 95,248 |
| `https-large`, Zipf GETs | 5 | 10,000 to 10,153 MiB/s | 55 | 13,773 |

Completing an upload of [10,000 parts](../performance/large-object-transfers.md#10000-parts) took 346 ms, in one run on tmpfs on a busy machine.

One run of `churn` at 192 connections (`9748df8`, on a third machine) averaged 19,248 ops/s for 10 minutes, at a p99 of 73 ms and 1,046 µs.
Its minutes ranged from 14,089 to 21,654 ops/s, without a trend. Every key was verified. It wrote about 120 GiB with redundancy, and
ended with 21 GiB on disk for about 5 GiB of live copies.

## Rooflines and bottlenecks

The bottlenecks come from the linked investigations. The runs above were not profiled.

| Miss | Roofline | Bottleneck |
|---|---|---|
| [Hot mix](../performance/small-object-path.md), 239 µs | 80 µs from microbenchmarks; 141 µs for the bare messages | Messages and wake-ups: each read asks three replicas. The kernel has 31% of a flat profile |
| [Archive, cold mix and dead node](sustained-load.md) | About 300 µs for the cold mix | A cold PUT is 17 calls, and batches are small at a p99 of 50 ms. Context switches and wake-ups take 15%, socket writes 12% and log writes 9% |
| `archive-large` | About 25,000 ops/s at the CPU use of `archive` | Not investigated. The slow runs left cores idle, which points to the one disk that all logs and large blobs share |
| [Multipart PUT](../performance/large-object-transfers.md) | About 630 MiB/s hot and 1,250 cold | Some uploads take 7 to 11 s. The virtual disk may slow down during long writes; that is unconfirmed, and does not explain why plain PUTs are faster in every round |
| [Large GET](../performance/large-object-transfers.md#reads), 22 to 26 ms | About 15 ms of CPU | The transfer between nodes: AES-GCM takes 26%, copies 9%, and the kernel most of the rest |
| [Kill and pause](../performance/tail-latency.md) | The healthy p99, which is already 51 ms | At 70% of the peak the servers use over 90% of its CPU, so the repair of two nodes adds latency |
| Slow disk, one run | The healthy p99 | Unknown. The case does not print which operation was slowest |
| [Overload](../gateway/adaptive-admission.md) | The peak's p99 of 38 ms; 30 µs of CPU for a refusal | Admitted requests queue in the nodes, and a lower limit costs goodput. The generator takes 6 cores, and a refusal's latency includes its start delay |
| [Large repair](../repair/repair-pacing.md) | About 1,150 MiB/s for replicas, because one disk also serves the reads | About 1.5 s of each run waits for two epochs and the daemons' polls. A cold repair reads 8 fragments for each one that it writes |
| [Small repair](../repair/repair-pacing.md) | Not computed | The same 1.5 s, and about 1,400 elections. One earlier run with 1,000,000 hot objects reached 1.98x |

## Commands

Run `benchmarks/run.sh prepare-machine` once, and then each part three times. `$BASELINE` is a binary of `3dc792b`.

```sh
cd benchmarks
export PEAK_WARMUP=35 DURATION=10 WRITE_DURATION=8
RINGSTORE=$BASELINE SWEEP="384 768" ./run.sh hot-mix
SWEEP=768 ./run.sh hot-mix
RINGSTORE=$BASELINE SWEEP="128 192" ./run.sh archive
SWEEP="192 256" ./run.sh archive
SWEEP=192 ./run.sh cold-mix archive-large
CONNECTIONS=104 ./run.sh dead-node
DURATION=6
CONNECTIONS="32 64" ./peers.sh ceph hot-mix archive archive-large range
./peers.sh ceph get-large put-large multipart
CONNECTIONS="64 256" ./peers.sh seaweedfs hot-mix range archive archive-large
./peers.sh seaweedfs get-large put-large multipart
DURATION=5
./run.sh disk {put-large,multipart}-{hot,cold} disk
BENCH_FLAGS="--warmup 1s" ./run.sh {get-large,range}-{hot,cold}
BENCH_FLAGS="--warmup 1s --distribution uniform" ./run.sh {get-large,range}-{hot,cold}
```

```sh
export PEAK_WARMUP=35 DURATION=10 WRITE_DURATION=4
CONNECTIONS=192 ./run.sh overload+slow-disk+rebalance kill-and-pause
DURATION=5 CONNECTIONS=768 ./run.sh popular-key uniform-keys
KEYS=1024 ./run.sh disk repair-large-{hot,cold}
KEYS=500000 ./run.sh repair-small-hot
KEYS=150000 ./run.sh repair-small-cold
export DURATION=3 KEYS=20000 BENCH_FLAGS="--warmup 1s"
CONNECTIONS=768 ./run.sh head copy list-delimiter signed chunked https
CONNECTIONS=768 KEYS=60000 ./run.sh delete delete-objects
CONNECTIONS=192 ./run.sh write-heavy uncached-reads hot-mix-64k
./run.sh {copy,signed,chunked,https}-large
```
