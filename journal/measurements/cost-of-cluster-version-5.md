# The fixes of cluster version 5 cost about a tenth at saturation, within a wide spread

Three alternating runs on an otherwise idle machine with 32 AMD EPYC vCPUs, with the commands of [performance.md](../../docs/performance.md#method). Nothing was tuned, and no run had an error.

| Case | Figure | `98c747e1` | `ccb68658` | Ratio of the medians |
|---|---|---|---|---|
| `archive-rate` | CPU µs per operation | 803; 663; 624 | 787; 645; 692 | 1.04 |
| | p99 ms | 26.8; 22.1; 21.4 | 25.2; 21.1; 23.9 | 1.08 |
| `dead-node`, healthy | ops/s | 27,292; 24,476; 32,186 | 23,202; 24,903; 30,984 | 0.91 |
| | CPU µs | 507; 429; 419 | 473; 442; 430 | 1.03 |
| | p99 ms | 47.1; 78.8; 31.9 | 137.2; 78.3; 34.3 | 1.66 |
| `dead-node`, repair | ops/s | 23,152; 26,771; 31,496 | 21,374; 30,975; 23,189 | 0.87 |
| | CPU µs | 686; 567; 540 | 638; 563; 602 | 1.06 |
| | p99 ms | 63.5; 82.9; 35.8 | 79.4; 40.2; 74.8 | 1.18 |
| | Seconds until redundant | 14.6; 13.4; 10.8 | 17.5; 10.6; 16.4 | 1.22 |

The two builds' ranges overlap in every row, and the host was noisy: the runs of one build differ by a third. The mix has no conditional write, SSE-KMS object or link, whose [costs](../../CHANGELOG.md#costs) were not timed.

## An earlier commit, on a quieter host

| Case | Figure | `98c747e1` | `51140320` | Ratio of the medians |
|---|---|---|---|---|
| `archive-rate` | CPU µs per operation | 665; 698; 652 | 653; 788; 654 | 0.98 |
| | p99 ms | 22.7; 23.4; 25.0 | 20.4; 24.8; 22.5 | 0.96 |
| `dead-node`, healthy | ops/s | 32,298; 30,223; 33,492 | 29,992; 30,969; 30,870 | 0.96 |
| | CPU µs | 417; 448; 393 | 455; 436; 434 | 1.05 |
| | p99 ms | 34.8; 36.1; 33.3 | 36.1; 34.0; 34.3 | 0.99 |
| `dead-node`, repair | ops/s | 31,074; 29,783; 33,359 | 30,753; 29,442; 30,332 | 0.98 |
| | CPU µs | 542; 580; 522 | 554; 563; 579 | 1.04 |
| | p99 ms | 43.8; 38.1; 35.6 | 35.8; 39.4; 40.7 | 1.03 |
| | Seconds until redundant | 10.8; 12.0; 10.6 | 10.8; 11.7; 11.6 | 1.07 |
