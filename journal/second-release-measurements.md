# Measuring the second release

**Problem.** The changes to the request path were each measured in short runs, often on a busy machine. The published figures were those of the first release.

**Choice.** Three alternating rounds of `20e8039` and `2e339fb` on an idle guest, in the order of the columns, at connection counts fixed beforehand.
No run was dropped. [performance.md](../docs/performance.md) has the commands and the medians. Time allowed four cases; large transfers,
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
