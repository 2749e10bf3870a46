# Measuring the second release

**Problem.** The changes to the request path were each measured in short runs, often on a busy machine. The published figures were those of the first release.

**Choice.** Three alternating rounds of `20e8039` and `2e339fb` on an idle guest, in the order of the columns, at connection counts fixed beforehand.
No run was dropped. The [final measurements](final-measurements.md) replace these. Time allowed four cases; large transfers,
uncached reads and the peers were not run. A warm-up of 6 minutes would include the deferred checkpoints in `archive-rate`, and was not run either.

Each cell is ops/s; p50/p99/p99.9 in ms; server CPU in µs per operation.

| Case | Build | 1 | 2 | 3 |
|---|---|---|---|---|
| `dead-node`, healthy | `20e8039`, 104 connections | 21,268; 14.8/27.3/37.1; 857 | 22,928; 14.0/29.6/59.1; 826 | 21,597; 15.0/29.6/40.2; 886 |
| | `2e339fb`, 128 | 28,124; 15.6/68.6/85.5; 631 | 24,709; 24.8/56.1/71.2; 598 | 36,590; 12.0/31.9/46.8; 564 |
| During repair | `20e8039`, 104 | 17,513; 17.5/41.2/56.1; 1,045 | 18,312; 17.3/38.1/67.1; 1,035 | 17,965; 17.3/41.2/62.7; 1,053 |
| | `2e339fb`, 128 | 29,638; 14.2/41.2/63.5; 695 | 27,160; 14.8/69.1/96.8; 681 | 29,025; 14.3/53.2/74.2; 674 |
| Seconds to redundancy | `20e8039` | 10.9 | 11.0 | 11.4 |
| | `2e339fb` | 9.8 | 13.4 | 10.4 |
| `archive-rate` | `20e8039` | 6,719; 5.8/10.9/14.1; 1,791 | 6,719; 5.6/9.9/11.9; 1,777 | 6,719; 5.8/10.7/20.0; 1,805 |
| | `2e339fb` | 6,718; 7.9/12.8/21.2; 753 | 6,718; 7.9/12.5/30.5; 735 | 6,720; 7.6/18.3/27.3; 699 |
| `archive`, 192 | `20e8039` | 24,477; 35.3/77.8/100.9; 771 | 25,429; 33.5/64.3/81.9; 764 | 29,379; 19.6/39.7/52.5; 696 |
| | `2e339fb` | 24,530; 39.2/87.6/113.2; 617 | 40,549; 16.1/42.8/61.4; 526 | 32,948; 19.5/77.3/110.1; 563 |
| `archive`, 256 | `20e8039` | 29,443; 25.1/92.2/226.3; 685 | 25,635; 44.5/101.9/122.4; 753 | 31,563; 23.7/49.9/74.8; 666 |
| | `2e339fb` | 46,129; 17.8/46.8/66.6; 472 | 32,159; 25.7/92.7/120.8; 575 | 41,891; 20.0/49.2/64.8; 516 |
| `hot-mix`, 768 | `20e8039` | 86,841; 16.6/39.4/52.0; 252 | 98,155; 15.1/33.8/45.1; 223 | 92,863; 15.7/36.9/52.0; 236 |
| | `2e339fb` | 95,544; 12.9/34.8/55.3; 229 | 93,485; 13.2/37.1/48.9; 235 | 91,829; 13.8/37.4/51.2; 240 |

The guest's CPUs waited 76 s for the host in the first round of `20e8039`, and 2 to 8 s in each other round.

**Wrong guess: that 128 connections would keep the p99 of `dead-node` within 50 ms.** It did so in one round of three.
Three more runs of `2e339fb` followed at 104 connections, on another guest and without a baseline between them:

| | 1 | 2 | 3 |
|---|---|---|---|
| Healthy | 32,561; 10.4/28.2/41.0; 623 | 28,371; 10.7/63.2/127.5; 612 | 32,852; 10.4/35.1/53.0; 602 |
| During repair | 26,009; 12.7/54.8/80.9; 737 | 29,022; 11.9/34.0/48.4; 697 | 29,079; 11.6/37.1/55.6; 691 |
| Seconds to redundancy | 14.2 | 10.8 | 10.0 |

`archive` is bimodal on both builds. The measurements with a p99 above 60 ms used 15 to 20 server cores, and the others 20 to 22.
The shared virtual disk is the suspect; no disk statistics were recorded.

## Summary at `2e339fb`

Figures are the median (worst) of three runs, each 10 s after 35 s. Each build used its own generator.

### The archive's mix at the archive's rate

`archive-rate`: objects of 4 to 64 KiB, 30% cold, at 480 ops/s on each of 14 nodes with 4 threads. An operation costs **0.41x (0.42)** the CPU time of the first release.

| Build | Server CPU, µs per operation | p50 ms | p99 ms | p99.9 ms |
|---|---|---|---|---|
| `2e339fb` | **735 (753)** | 7.9 (7.9) | 12.8 (18.3) | 27 (31) |
| `20e8039` | 1,791 (1,805) | 5.8 (5.8) | 10.7 (10.9) | 14 (20) |

The comparison favours `2e339fb`. At this rate it [defers checkpoints](../../docs/protocol.md#checkpoints) and garbage collection for 3 to 5 minutes, so the run
omits them (about 0.05 calls and 1.1 trashed copies per operation), while `20e8039` pays for them.

With [one node on each of 14 machines](upgrade-and-health-on-machines.md#cpu-at-the-archives-rate-one-node-per-machine) (`2f2076d`, 15 s after 35 s),
the node processes use 992 µs (1,057) against 1,772 (1,792). The p99 of cold PUT is 50.4 ms (50.9) against 56.8 (58.6). The same deferral applies.

### One node dead

`dead-node`: the same mix in a closed loop, from `kill -9` and `node remove` until full redundancy. The main figure is ops/s per server core during
the repair, at a p99 of at most 50 ms.

| Build | Connections | Phase | ops/s | Per server core | p99 ms | p99.9 ms | Redundant after, s |
|---|---|---|---|---|---|---|---|
| `2e339fb` | 104 | Healthy | 32,561 (28,371) | 1,634 (1,605) | 35 (63) | 53 (128) | |
| | | Repair | 29,022 (26,009) | **1,435 (1,357)** | **37 (55)** | 56 (81) | 10.8 (14.2) |
| | 128 | Healthy | 28,124 (24,709) | 1,672 (1,585) | 56 (69) | 71 (86) | |
| | | Repair | 29,025 (27,160) | 1,468 (1,439) | 53 (69) | 74 (97) | 10.4 (13.4) |
| `20e8039` | 104 | Healthy | 21,597 (21,268) | 1,167 (1,129) | 30 (30) | 40 (59) | |
| | | Repair | 17,965 (17,513) | 957 (950) | 41 (41) | 63 (67) | 11.0 (11.4) |

At 128 connections the ratio is 1.53x (1.50), but only one run of three kept the p99 within 50 ms.
At 104 it is **1.50x (1.42)**, and two runs of three did. Those three ran afterwards on another such machine, without alternating.

### Saturation

| Case | Connections | Build | ops/s | Server CPU, µs per operation | p99 ms |
|---|---|---|---|---|---|
| `archive`, 14 nodes | 256 | `2e339fb` | 41,891 (32,159) | 516 (575) | 49 (93) |
| | | `20e8039` | 29,443 (25,635) | 685 (753) | 92 (102) |
| | 192 | `2e339fb` | 32,948 (24,530) | 563 (617) | 77 (88) |
| | | `20e8039` | 25,429 (24,477) | 764 (771) | 64 (78) |
| `hot-mix`, 4 KiB, 5 nodes | 768 | `2e339fb` | 93,485 (91,829) | 235 (240) | 37 (37) |
| | | `20e8039` | 92,863 (86,841) | 236 (252) | 37 (39) |

`archive` varies widely on both builds: 7 of its 12 measurements had a p99 above 60 ms, and kept only 15 to 20 server cores busy, against 20 to 22.
That points to the one disk that all nodes share, but was not confirmed. The CPU time varies less than the rate.

### Targets

Ratios are against `20e8039`.

| Work | Required | Goal | Measured | Result |
|---|---|---|---|---|
| ops/s per server core with a node dead, p99 ≤ 50 ms | 2x | 3x | 1.50x (1.42) at a p99 of 37 ms (55) | **Missed** |
| CPU at the archive's rate, one machine, p99 ≤ 50 ms | 0.4x | 0.25x | 0.41x (0.42) at 13 ms (18) | **Missed** |
| The same with one node per machine | 0.55x | 0.33x | 0.56x (0.59) at 50.4 ms (50.9) | **Missed** |
| `archive` throughput, p99 ≤ 50 ms | 1.7x | 2.5x | 1.42x (1.25) at 49 ms (93); `20e8039` had 92 ms | **Missed** |
| `hot-mix` | 125,000 ops/s | 160,000 ops/s, 130 µs | 93,485 ops/s (91,829), 235 µs (240); 1.01x (0.95) | **Missed** |
| `archive-large`, p99 of the small objects | 50 ms | | Not measured separately. Short runs on a busy machine: 57 to 73 ms with the large objects | **Not shown** |
| One idle client's median GET and PUT | At most 1.1x | Lower | [0.75x to 1.03x](../performance/processor-governor.md#result) at `9b1404e`, on 8 cores | Met at that commit |
| Background calls | Under 10% of calls at every rate | | [About 0.05 per operation](../performance/background-calls.md) for checkpoints, surveys and removals at 480 ops/s per node, simulated; over 10% at 20 ops/s | **Missed** at low rates |
| Every other operation and size | At least 0.95x | | Not measured. Three noisy pairs on 8 cores at `9b1404e`: 8 MiB cold GET 0.92x, cold PUT 1.06x | **Not shown** |

A cold PUT sets the p99 on separate machines. It still takes [17 calls and the same sequential hops](../performance/small-cold-objects.md).
The `hot-mix` nodes use about 4 of their 6 threads, for an unknown reason.

### Overload

[Three runs of 6 s](../gateway/admission-pools.md#measurements) after 4 s at `77a3b66`, shown as a range. These runs are too short to be sustained.

| Case | Figure | Target | Measured | Result |
|---|---|---|---|---|
| `overload`, 3x the peak | Goodput | 85% of the peak | 55 to 61%; 29,000 to 31,000 ops/s | **Missed** |
| | p99 of refusals, with the generator's start delay | 100 ms | 913 to 1,204 ms | **Missed** |
| | p99 of a quiet tenant | 2x its 4 to 6 ms alone | 133 to 141 ms | **Missed** |
| `overload-large` | p99 of a quiet tenant | The same | 2.9 to 5.6 s | **Missed** |

### Commands

Build each commit with `CGO_ENABLED=0`, and run `PREPARE_GIB=16 benchmarks/run.sh prepare-machine` once. Then run this three times
for each binary, alternately, with the script of `2e339fb`:

```sh
export RINGSTORE=/path/to/binary PEAK_WARMUP=35 DURATION=10
CONNECTIONS=128 benchmarks/run.sh dead-node    # and 104; only 104 for 20e8039
benchmarks/run.sh archive-rate
SWEEP="192 256" benchmarks/run.sh archive
SWEEP=768 benchmarks/run.sh hot-mix
```
