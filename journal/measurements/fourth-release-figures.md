# Against the third release: 0.87x the CPU time at the archive's rate, and no gain per core during a repair

Three alternating runs with the commands of [performance.md](../../docs/performance.md), in the order of each cell. No run was dropped or repeated.
The first section ran on one new virtual machine with 32 AMD EPYC vCPUs and 128 GiB, and the other two on a second one.

## The third release

`4166eaab` encrypts, and `3f63cf64` does not. Each build used its own load generator, and the scripts of `4166eaab`. No answer was wrong, and live gateways returned no error.

| Case | Figure | `3f63cf64` | `4166eaab` | Ratio of the medians |
|---|---|---|---|---|
| `archive-rate` | ops/s | 6,718; 6,718; 6,718 | 6,701; 6,715; 6,717 | 1.00 |
| | CPU µs per operation | 881; 810; 824 | 662; 811; 720 | 0.87 |
| | p99 ms | 20.1; 21.2; 21.0 | 24.2; 27.6; 23.4 | 1.15 |
| `dead-node`, healthy | ops/s | 25,713; 24,750; 24,199 | 27,336; 21,352; 25,532 | 1.03 |
| | CPU µs | 465; 416; 478 | 413; 520; 424 | 0.91 |
| | p99 ms | 64.8; 76.8; 74.8 | 61.4; 91.1; 69.6 | 0.93 |
| `dead-node`, repair | ops/s | 23,506; 20,277; 20,830 | 23,489; 25,718; 21,078 | 1.13 |
| | CPU µs | 575; 588; 554 | 602; 666; 566 | 1.05 |
| | p99 ms | 87.6; 4,423.7; 77.3 | 96.8; 50.4; 70.7 | 0.81 |
| | Seconds until redundant | 18.5; 16.4; 27.9 | 15.6; 12.7; 19.3 | 0.84 |
| `get-large-cold` | MiB/s | 6,153; 5,946; 5,695 | 6,903; 5,931; 6,781 | 1.14 |
| | CPU µs | 29,591; 31,254; 33,057 | 27,874; 30,644; 28,892 | 0.92 |
| | p99 ms | 307; 309; 317 | 261; 301; 266 | 0.86 |
| `put-large-cold` | MiB/s | 1,125; 1,112; 1,013 | 1,144; 1,043; 1,184 | 1.03 |
| | CPU µs | 81,114; 76,188; 78,622 | 70,557; 74,575; 68,563 | 0.90 |
| | p99 ms | 762; 819; 889 | 717; 864; 655 | 0.87 |
| All four cases | Seconds for which the vCPUs waited for the host | 62; 56; 41 | 32; 123; 6 | |

- Both CPU targets are missed: 0.87x at the archive's rate against 0.7x, and 0.95x the operations per core during a repair against 1.5x at a p99 of 50 ms.
- The p99 at the archive's rate is higher in every run, as it was [at `adcaef20`](request-cost-against-the-third-release.md).
- The ranges of the two builds overlap in every other figure except the CPU time of large PUTs and the p99 of large GETs.
- The second run of `4166eaab` has its highest CPU time in every case, and the longest wait for the host.
- An [earlier measurement](../performance/batching-during-repair.md#result) had 30,533 ops/s at 540 µs during a repair. These runs, on another machine, did not reproduce that.

`kill-and-pause` was not run again.

## Peers

Each round ran Ceph RGW 16.2.15 (Debian), ringstore `f6024fa8` and SeaweedFS 4.18 (conda-forge), in that order, with the generator of `f6024fa8`.

| Store | Case | Connections | ops/s | CPU µs | p99 ms | Errors |
|---|---|---|---|---|---|---|
| Ceph | `archive` | 32 | 3,321; 3,608; 2,767 | 3,629; 3,496; 6,870 | 62.2; 67.6; 64.3 | 11; 8; 14 |
| | | 64 | 3,838; 4,140; 3,295 | 3,444; 3,429; 6,499 | 195.6; 191.5; 193.5 | 15; 9; 11 |
| | `hot-mix` | 32 | 3,086; 3,990; 3,145 | 3,620; 3,468; 6,592 | 67.6; 41.5; 54.8 | 0 |
| | | 64 | 3,442; 4,792; 3,710 | 3,575; 3,404; 6,331 | 234.5; 155.6; 96.8 | 0 |
| ringstore | `archive` | 64 | 18,811; 23,096; 25,661 | 879; 778; 741 | 26.9; 21.6; 19.2 | 0 |
| | | 256 | 38,380; 42,114; 49,334 | 501; 476; 430 | 38.9; 39.4; 33.0 | 0 |
| | `hot-mix` | 64 | 28,497; 33,641; 45,787 | 456; 425; 375 | 10.5; 9.5; 5.8 | 0 |
| | | 256 | 73,692; 73,579; 89,214 | 257; 259; 238 | 14.7; 13.6; 10.6 | 0 |
| SeaweedFS | `archive` | 64 | 7,096; 7,346; 8,869 | 2,037; 1,992; 1,916 | 24.1; 22.9; 24.2 | 0 |
| | | 256 | 9,666; 7,230; 9,915 | 1,666; 1,674; 1,665 | 75.8; 78.8; 76.8 | 0 |
| | `hot-mix` | 64 | 8,469; 7,876; 8,203 | 1,864; 1,802; 1,857 | 22.7; 21.6; 22.1 | 0 |
| | | 256 | 10,592; 10,604; 10,074 | 1,560; 1,548; 1,577 | 60.4; 60.9; 59.1 | 0 |

- Ceph's CPU time nearly doubled in the third round. That and its errors were not investigated.
- SeaweedFS had a p99.9 of 2 s in 10 of its 12 loads.
- ringstore's `archive` is far faster here than the healthy phase of `dead-node` above. It has a tenth of the keys and more connections, and ran on the other machine. The share of each difference was not measured.
- Only Ceph has equal durability: `peers.sh` runs SeaweedFS without syncs. ringstore was not run with SeaweedFS's uniform keys.

## Hard disks

`mix+peak` at `f6024fa8`, after each round of the peers. The two clusters ran at once. No request failed. `3f63cf64` was not run on these disks.

| Load | Figure | 30% cold | 80% cold |
|---|---|---|---|
| 40 ops/s per disk | Busy ms per operation | 5.67; 5.68; 5.69 | 5.60; 5.62; 5.61 |
| | Read seeks per operation | 0.78; 0.78; 0.78 | 0.76; 0.76; 0.76 |
| | p99 ms of all requests | 36.4; 29.4; 31.1 | 26.5; 31.0; 26.1 |
| | p99 ms of the slowest operation | 40.2; 37.6; 35.1 | 31.9; 37.4; 28.4 |
| 80 ops/s per disk | Busy ms per operation | 5.70; 5.67; 5.70 | 5.54; 5.50; 5.66 |
| | p99 ms of all requests | 46.1; 44.8; 44.3 | 41.5; 35.1; 44.3 |
| | p99 ms of the slowest operation | 53.8; 47.6; 53.5 | 48.6; 41.2; 51.2 |
| `peak` | ops/s per disk | 159.3; 155.5; 152.2 | 150.8; 154.9; 157.2 |
| | Busy ms per operation | 6.04; 6.08; 6.04 | 6.06; 6.04; 6.04 |
| | p99 ms of all requests | 360; 395; 389 | 479; 492; 467 |
| | p99 ms of the slowest operation | 440; 475; 444 | 522; 512; 492 |

GETs are 78% of the mix, so a GET takes one seek.
