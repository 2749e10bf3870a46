# Figures of the second and third releases, against the first

Figures are the **median (worst) of three runs** on one machine with 32 vCPUs, alternating with the first release, `20e8039`.
A percentile is that of the slowest operation and policy. See the [method](#method) and the [commands](#commands).
[Scaling](../../docs/scaling.md) has the figures from separate machines.

## Cost of the fixes

Only this section measures code after the second release. [The changelog](../../CHANGELOG.md#costs) lists the work that the fixes added.
Each case has three runs, alternating with the second release, `b0d198e`, and the settings of its section below.

| Case | Build | ops/s | Server CPU, µs per operation | p99 ms |
|---|---|---|---|---|
| `archive-rate` | `b0d198e` | 6,719; 6,720; 6,719 | 697; 734; 716 | 11; 13; 14 |
| | `dc483cc` | 6,717; 6,718; 6,717 | 784; 807; 865 | 19; 18; 20 |
| `dead-node`, during the repair | `b0d198e` | 31,120; 30,801; 27,253 | 479; 448; 492 | 38; 35; 68 |
| | `dc483cc` | 26,280; 25,150; 6,529 | 536; 576; 1,854 | 45; 52; 4,522 |
| `archive` | `b0d198e` † | 34,563; 51,201; 22,478 | 519; 425; 500 | 118; 46; 220 |
| | `dc483cc` † | 29,644; 46,390; 30,877 | 602; 471; 585 | 128; 56; 109 |
| `hot-mix` | `b0d198e` † | 88,771; 110,784; 106,330 | 243; 202; 209 | 34; 26; 35 |
| | `dc483cc` † | 89,593; 98,198; 94,372 | 254; 236; 243 | 40; 37; 38 |

† The host delayed the first run.

The repair took 11.0, 11.1 and 15.2 s with `b0d198e`, and 11.0, 11.3 and 4.2 s with `dc483cc`. In that last run one kind of request had a median of 4 s, without an error.
The run did not record which; a listing can [wait that long](../../docs/listing.md#change-of-coordinator) after a node's failure.

## The archive's mix at the archive's rate

`archive-rate`: objects of 4 to 64 KiB, 30% cold, at 480 ops/s on each of 14 nodes with 4 threads. An operation costs **734 µs** of server CPU,
0.36x the first release.

| Build | Server CPU, µs per operation | p50 ms | p99 ms | p99.9 ms |
|---|---|---|---|---|
| `7b90663` | **734 (761)** | 6.5 (6.7) | 12 (14) | 17 (26) |
| `20e8039` † | 2,044 (2,096) | 7.5 (7.6) | 27 (27) | 34 (35) |

At this rate the defaults [defer checkpoints](../../docs/protocol.md#checkpoints) and garbage collection for minutes. To include that work, both builds ran with
an eighth of the partitions and of the `checkpoint-interval`, for 10 s after 45 s.

† The host delayed these runs, which favours the new build. On a quiet host with default settings, `20e8039` took 1,791 µs; against that the ratio is 0.41x.

## One node dead

`dead-node`: the same mix in a closed loop, from `kill -9` and `node remove` until full redundancy. The main figure is ops/s per server core during
the repair, at a p99 of at most 50 ms. It is **2,083, or 2.23x** the first release. Each build has its best connection count within that p99.

| Build | Connections | Phase | ops/s | Per server core | p99 ms | p99.9 ms | Redundant after, s |
|---|---|---|---|---|---|---|---|
| `4c43fc6` | 176 | Healthy | 33,287 (25,213) | 2,519 (2,457) | 33 (91) | 44 (326) | |
| | | Repair | 30,199 (29,419) | **2,083 (2,058)** | **36 (37)** | 56 (84) | 11.8 (14.6) |
| `20e8039` | 104 | Healthy | 20,760 (3,947) | 1,130 (432) | 29 (160) | 43 (191) | |
| | | Repair | 17,214 (2,654) | 933 (272) | 40 (344) | 54 (471) | 11.1 (13.6) |

The host delayed the first round, which gave all the worst values of `20e8039`. The other two rounds gave 2.23x and 2.29x.
The new build's worst run against the best of `20e8039` is 2.18x.

The new build's worst healthy values and repair time come from one run with a [slow phase of the disk](#method). The figure depends on the connection count:
from about 96 to 192 connections the nodes [batch on one processor](../performance/single-poller.md#when-to-use-it), which trades throughput for CPU time.

## Saturation

| Case | Build | Connections | ops/s | Server CPU, µs per operation | p99 ms |
|---|---|---|---|---|---|
| `archive`, 14 nodes | `c048b9f` | 320 | 48,286 (44,756) | 424 (451) | 84 (87) |
| | `20e8039` | 256 | 26,094 (24,063) | 756 (790) | 86 (92) |
| `hot-mix`, 4 KiB, 5 nodes | `7b90663` | 768 | 104,143 (86,103) | 215 (232) | 28 (60) |
| | `20e8039` † | 768 | 75,328 (72,474) | 277 (283) | 45 (46) |
| `archive-large`, 8 s after 8 s; p99 of the small objects | `c048b9f` | 192 | 31,318 (29,824) | 567 (590) | 86 (107) |
| | `20e8039` | 192 | 22,938 (22,312) | 824 (860) | 52 (54) |

† The host delayed these runs. On a quiet host `20e8039` reached 92,863 ops/s at 236 µs, so the gain is about 1.12x.

One `archive` run of each build kept its p99 within 50 ms: 50,268 ops/s at 41 ms, against 29,732 at 47 ms. The host delayed the first round of `archive`.

## One idle client

`idle-client`: sequential requests for 4 KiB objects on 14 nodes, for 3 s. Cells are ms.

| Build | Median hot GET | Cold GET | Hot PUT | Cold PUT | p99 |
|---|---|---|---|---|---|
| `c048b9f` | 0.53 (0.60) | 0.59 (0.68) | 1.46 (1.68) | 3.17 (3.47) | 4.7 (5.2) |
| `20e8039` | 0.60 (0.64) | 0.88 (0.97) | 1.86 (1.94) | 3.54 (3.81) | 4.8 (5.2) |

## Targets

Ratios are against `20e8039`. No goal is met, except the idle client's.

| Work | Required | Goal | Measured | Result |
|---|---|---|---|---|
| ops/s per server core with a node dead, p99 ≤ 50 ms | 2x | 3x | 2.23x (2.23) at 36 ms (37) | Met |
| CPU at the archive's rate, one machine, p99 ≤ 50 ms | 0.4x | 0.25x | 0.36x (0.36) at 12 ms (14) | Met as measured; the host's delays may account for the margin |
| The same with [one node per machine](../../docs/scaling.md#cpu-at-480-operations-per-second-per-node) | 0.55x | 0.33x | 0.53x at 46 ms (54) | Met; the p99 in two runs of three |
| `archive` throughput, p99 ≤ 50 ms | 1.7x | 2.5x | 1.85x (1.62) at 84 ms (87); 1.69x for the runs within 50 ms | **Missed** |
| `hot-mix` | 125,000 ops/s | 160,000 ops/s, 130 µs | 104,143 ops/s, 215 µs | **Missed** |
| `archive-large`, p99 of the small objects | 50 ms | | 86 ms (107); on a second machine 39 ms (57), and 32 (33) at 128 connections | **Missed** on the first machine, and above that of `20e8039` there |
| One idle client's median GET and PUT | At most 1.1x | Lower | 0.67x to 0.90x (1.00) | Met |
| Background calls | Under 10% of calls at every rate | | [About 0.05 per operation](../performance/background-calls.md) at 480 ops/s per node, simulated; over 10% at 20 ops/s | **Missed** at low rates |
| [Every other operation and size](#other-operations) | At least 0.95x | | All 27 cases in rate, most from one run each. `list-delimiter` at 16 connections: 0.86x | **Missed** for LIST at 16 connections, and for the CPU time of `popular-key` |

The bottlenecks come from the linked investigations. The runs on this page were not profiled.

| Miss | Roofline | Bottleneck |
|---|---|---|
| [`archive`](../storage/storage-sustained-load.md#the-slow-mode-is-the-disks-rate-of-new-blocks) | 25,000 to 31,000 ops/s in the disk's slow phase, at 13 kB for each operation | The one disk of all 14 nodes. Every run of the new build had a slow phase in its warm-up. Its write rate also fell in the last seconds of the two runs above 50 ms |
| [`hot-mix`](../performance/single-poller.md#why-hot-mix-uses-45-of-6-threads) | [80 µs from microbenchmarks; 141 µs for the bare messages](../performance/small-object-path.md) | CPU: the nodes and the generator have 35 threads on 32 vCPUs. Each read asks three replicas, and the profile is flat |
| `archive-large` | 35 ms (36) with the data in tmpfs | The disk that all logs share: the [tail varies only with the data on it](../measurements/final-measurements.md#archive-large-on-disk-and-in-tmpfs). The new build writes 1,100 to 1,200 MiB/s to it, twice as much as `20e8039` |
| [`list-delimiter`](../performance/single-poller.md#a-regression-of-list), 16 connections | Not computed | Probably a page's wait for the previous confirmation of the ballot: one run without it was 1.3x as fast |
| Background calls | About 12 periodic calls per second and node, or 11% at 20 ops/s | Their periods bound the detection of failures and old disks |

## Other operations

**One run** of each build at `c5c86b8`, for 3 or 4 s or a fixed operation count, at each [case's](../../docs/benchmarks.md#cases) default connection count. These runs end before
checkpoints and garbage collection begin, so they overstate sustained rates. Ratios are against `20e8039`; a loss of more than 5% is bold.

| Case | Rate | Ratio | Server CPU, µs per operation | Ratio | p99 ms |
|---|---|---|---|---|---|
| `cold-mix` | 51,526 ops/s | 1.67 | 407 | 0.60 | 44 |
| `hot-mix-64k` | 46,175 ops/s | 1.22 | 422 | 0.80 | 70 |
| `write-heavy` | 26,640 ops/s | 1.22 | 716 | 0.75 | 60 |
| `uniform-keys` | 114,962 ops/s | 1.27 | 196 | 0.80 | 40 |
| `popular-key` | 113,292 ops/s | 1.06 | 127 | **1.14** | 27 |
| `signed` | 117,205 ops/s | 1.28 | 185 | 0.81 | 31 |
| `chunked` | 122,257 ops/s | 1.20 | 176 | 0.82 | 28 |
| `https` | 111,257 ops/s | 1.16 | 194 | 0.85 | 32 |
| `head` | 160,741 ops/s | 1.02 | 124 | 1.00 | 13 |
| `delete` | 78,908 ops/s | 1.26 | 273 | 0.83 | 33 |
| `delete-objects` | 8,047 ops/s | 1.36 | 2,284 | 0.73 | 20 |
| `copy` | 48,402 ops/s | 1.05 | 479 | 0.98 | 51 |
| `uncached-reads` | 17,732 ops/s | 1.02 | 852 | 1.02 | 106 |
| `listing-load` | 65,372 ops/s | 1.20 | 311 | 0.92 | 20 |
| `get-popular-hot` | 12,692 MiB/s | 1.10 | 11,434 | 0.94 | 54 |
| `get-popular-cold` | 11,755 MiB/s | 1.01 | 13,191 | 0.99 | 47 |
| `https-large` | 11,038 MiB/s | 0.99 | 12,541 | 1.01 | 49 |
| `range-hot` | 3,465 MiB/s | 1.08 | 338 | 0.93 | 12 |
| `range-cold` | 3,174 MiB/s | 1.10 | 389 | 0.93 | 13 |
| `put-large-hot` | 867 MiB/s | 1.09 | 92,489 | **1.09** | 1,057 |
| `put-large-cold` | 1,120 MiB/s | **0.87** | 71,615 | **1.11** | 758 |
| `multipart-hot` | 711 MiB/s | 0.96 | 368,672 | **1.09** | 3,097 |
| `multipart-cold` | 1,181 MiB/s | 0.97 | 274,844 | **1.05** | 1,802 |
| `signed-large` | 728 MiB/s | 1.03 | 92,474 | **1.06** | 852 |
| `chunked-large` | 701 MiB/s | 0.99 | 102,000 | **1.17** | 1,196 |
| `copy-large` | 670 MiB/s | **0.92** | 96,589 | **1.13** | 946 |

`list-delimiter` has three runs of 3 s at `4c43fc6`. The host delayed the first round.

| Connections | ops/s | Ratio | Server CPU, µs per operation | Ratio | p99 ms |
|---|---|---|---|---|---|
| 16 | 9,460 (8,680) | **0.86 (0.86)** | 508 (531) | 0.91 | 3.6 (4.2) |
| 64, the default | 25,842 (24,894) | 0.97 (0.97) | 339 (347) | 0.89 | 5.1 (5.6) |

Since `c5c86b8`, large writes no longer [move the heap to huge pages](../gateway/large-transfer-limits.md#huge-pages-slowed-large-writes). In three alternating pairs at `8453c33`,
`put-large-cold` has 0.97x the rate of `20e8039` at 1.00x the CPU time, and `copy-large` 0.96x at 1.05x. The other large writes were not repeated.

Also on a busy machine, 8 MiB GETs of 4 GiB of uniformly drawn keys reached 8,157 MiB/s (7,495) hot and 7,500 (6,528) cold. That is 1.09x and 1.05x
SeaweedFS in the same rounds, and **misses** the target of 1.2x. [CPU is the bottleneck](../gateway/large-transfer-limits.md#get), with 22% in the encryption between nodes.

## Faults, overload and repair

Short runs of `c048b9f`; the [journal](../measurements/final-fault-measurements.md) has each run and the commands. [Scaling](../../docs/scaling.md) has faults and repair on separate machines.
No answer was wrong, and live gateways returned errors only in `overload`, where they count as refusals.

- **Faults** last 10 s of a 14 s open loop at 70% of the peak, 45,000 to 50,000 ops/s. The data is **in tmpfs**. The healthy p99 is already 72 to 90 ms, over 5 s, so the ratios are noisy.
- **Repairs** last only 2.3 to 5.5 s. They, the overloads (5 s) and multipart ran on the disk of a second machine, whose speed varied twofold. Other jobs disturbed their first round.

| Work | Target | Measured | Result | Roofline and bottleneck |
|---|---|---|---|---|
| `kill-and-pause` | p99 ≤ 50 ms in every run | 152 ms (297); p99.9 189 (404) | **Missed** | The healthy cluster misses it at this rate. The 12 remaining nodes use the same 22 cores, and the p50 rises from 14 to 29 ms, which suggests queueing for CPU |
| `slow-disk` | 1.5x the healthy p99 in every run | 0.89x (0.89) | Met | |
| `hung-disk` | The same | 0.84x (1.54) | **Missed** in one run | Not established |
| `packet-loss` | The same | 0.96x (1.06) | Met | |
| `inbound-cut` | The same | 1.09x (1.30) | Met | |
| `outbound-cut` | The same | 1.69x (1.89) | **Missed** | Not established. The p50 also rises, from 13 to 21 ms |
| `overload`, refusals | p99 ≤ 100 ms | 504 ms (594) | **Not shown** | The generator started 389 and 524 ms late in two runs. It kept up in one, which had 42 ms |
| `overload`, goodput | 85% of the peak | 47% (45); 76% in that one run | **Missed** | [About 59 to 67%](../gateway/overload-isolation.md#the-bounds), because a refusal costs a sixth of a request's CPU time |
| `overload`, quiet tenant | 2x its p99 alone | 31x (39); 150 ms (172) | **Missed** | It shares the latency of the admitted load, 66 to 83 ms at the peak: no queue inside a node knows tenants |
| `overload-large`, quiet tenant | The same | 21x (25); 105 ms (108) | **Missed** | Its syncs wait behind the large writes on the one disk, about 72 ms by arithmetic |
| `repair-large-hot` | 70% of the roofline | 22% (20); 281 MiB/s (263) | **Missed** | Copying the files reaches 1,205 MiB/s. In the undisturbed runs the disk was idle for over half of the time; epochs take about 1.2 s |
| `repair-large-cold` | The same | 65% (57); 188 MiB/s (164) | **Missed** | Reading 8 files and writing one reaches 291 MiB/s. The disk was busy for at least 83% of the time |
| `repair-small-hot` | 3x the PUT rate | 1.9x (1.8); 94,000 copies/s (86,700) | **Missed** | 3x would leave 1.4 s. The repair takes 2.4 s with its epochs, on 14 to 20 cores |
| `repair-small-cold` | The same | 3.4x (3.3); 89,500 copies/s (67,300) | Met | |
| [Bytes read to drain a node](../performance/repair-cost.md#drains) | 3x | 3.0x hot, 1.0x cold | Met | One run of an earlier commit, less the audit's calculated reads |
| `multipart-hot` | 80% of `dd` | 116% (115); 555 MiB/s (553) | Met | Stored bytes against four `dd`, which understate the disk |
| `multipart-cold` | The same | 109% (102); 1,045 MiB/s (922) | Met | |
| [8 MiB GET](../gateway/large-transfer-limits.md#get), earlier commit, busy machine | 1.2x SeaweedFS | 1.09x (1.09) hot, 1.05x (0.81) cold | **Missed** | CPU: 32 cores allow about 12,500 MiB/s hot and 11,400 cold, and SeaweedFS 14,400 |

## Peers

Ceph RGW 16.2 and SeaweedFS 4.18 with 3 replicas, measured on 2027-01-08 with `benchmarks/peers.sh`, on another machine of the same size and **not alternating
with the builds above**. The mixes ran for 6 s on 10,000 keys. Each round counts the faster of two connection counts, whatever its p99; other counts may be faster.
SeaweedFS does not sync, and gets uniform keys because popular keys stall it. Ceph failed 12 to 26 requests in each run of the two archive loads.

| Work | Ceph: rate | CPU µs | p99 ms | SeaweedFS: rate | CPU µs | p99 ms |
|---|---|---|---|---|---|---|
| `hot-mix`, ops/s | 5,252 (4,989) | 3,262 | 136 | 9,502 (9,206) | 1,630 | 74 |
| `archive`, ops/s | 4,647 (4,273) | 3,233 | 144 | 8,996 (8,589) | 1,650 | 61 |
| `archive-large`, ops/s | 4,526 (3,816) | 3,537 | 148 | 10,605 (9,390) | 1,605 | 100 |
| 8 MiB PUT, 1.5 GiB in all, MiB/s | 456 (411) | 117,000 | | 815 (793) | 185,000 | |

The [journal](../measurements/first-release-figures.md) has their commands and other operations.

## Method

Each figure comes from a [benchmark case](../../docs/benchmarks.md) on an otherwise idle virtual machine: 32 AMD EPYC vCPUs, 128 GiB, and one
virtio disk with ext4. All nodes and the [load generator](../../docs/bench.md) share it. Settings are the defaults: syncs, TLS between
nodes, checksums, listings and daemons are on. Every answer is verified. None was wrong, and live gateways returned no error outside `overload`.

- Both builds get the new build's scripts and generator. CPU time covers all servers.
- Unless stated, a load is measured for 10 s after 35 s, on 100,000 Zipf keys (20,000 for `archive-large`). These fit in the caches, so cold GETs should find a plain copy in memory
  and read no fragment. A larger working set gains less.
- Unless stated, a ratio divides the medians. Its worst value is that of the worst round. No run was dropped.
- The virtual disk has a *slow phase*: after about 12 GiB of new blocks it accepts only 310 to 390 MiB/s of them, for 4 s to over 30 s.
- The host has other tenants. In the series marked †, the vCPUs waited 75 to 579 s for it in each round of 200 s, against 5 to 23 s for the new build.
  In the rounds of `dead-node` and `list-delimiter`, they waited 1,096, 14 and 5 s for `20e8039`, and 99, 1 and 1 s for the new build.
- `c048b9f` follows `7b90663`. On the request path it changes only LIST and when the heap moves to huge pages. `4c43fc6` follows both.

The [journal](../measurements/final-measurements.md) has the single runs, with the disk's statistics.

## Commands

Build each commit with `CGO_ENABLED=0`, and run `PREPARE_GIB=16 benchmarks/run.sh prepare-machine` once. For `20e8039`, set `RINGSTORE` to this script:

```sh
#!/bin/sh
[ "$1" = bench ] && exec /path/to/new-binary "$@"
exec /path/to/20e8039 "$@"
```

Then run this three times for each build, alternately:

```sh
export RINGSTORE=/path/to/binary PEAK_WARMUP=35 DURATION=10
CONNECTIONS=176 benchmarks/run.sh dead-node    # 104 for 20e8039
PEAK_WARMUP=45 DEV_FLAGS="--partitions 128 --set checkpoint-interval=3750ms" benchmarks/run.sh archive-rate
SWEEP=768 benchmarks/run.sh hot-mix
SWEEP=320 benchmarks/run.sh archive            # 256 for 20e8039
DURATION=3 benchmarks/run.sh idle-client
PEAK_WARMUP=8 DURATION=8 SWEEP=192 benchmarks/run.sh archive-large
PEAK_WARMUP=1 DURATION=3 SWEEP="16 64" benchmarks/run.sh list-delimiter
```

Each of the other operations is `DURATION=3 WRITE_DURATION=4 benchmarks/run.sh CASE`, with `KEYS=200000` for `listing-load`.
At `c5c86b8` only that duration limited the large writes, and `get-popular-*` was named `get-large-*`.
