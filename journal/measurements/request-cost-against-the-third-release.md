# Both CPU targets are missed: 0.88x at the archive's rate, and 0.90x the operations per core with a node dead

Three alternating runs on an otherwise idle machine with 32 vCPUs, with the commands of [performance.md](../../docs/performance.md#method). `adcaef20` encrypts, and `3f63cf64` does not.
The targets were 0.7x the CPU time, and 1.5x the operations per core at a p99 of 50 ms. [The roofline](../performance/limits-of-the-request-cost.md) explains the miss.

| Case | Figure | `3f63cf64` | `adcaef20` | Ratio of the medians |
|---|---|---|---|---|
| `archive-rate` | CPU µs per operation | 841; 830; 789 | 797; 730; 641 | 0.88 |
| | p99 ms | 20.4; 19.2; 17.2 | 25.5; 25.3; 23.0 | 1.32 |
| The same, earlier, with 50,000 keys and 13 s of load | CPU µs | 781; 849; 848 | 752; 642; 761 | 0.89 |
| | p99 ms | 16.5; 25.1; 25.1 | 27.6; 23.0; 28.4 | 1.10 |
| `dead-node`, healthy | ops/s | 30,245; 27,153; 27,817 | 25,644; 30,442; 25,032 | 0.92 |
| | CPU µs | 448; 412; 437 | 422; 436; 422 | 0.97 |
| | p99 ms | 42; 59; 65 | 59; 35; 62 | 1.00 |
| `dead-node`, repair | ops/s | 17,348; 23,870; 27,320 | 24,256; 32,738; 29,742 | 1.25 |
| | CPU µs | 923; 469; 539 | 639; 597; 588 | 1.11 |
| | p99 ms | 3,932; 66; 45 | 75; 40; 79 | 1.15 |
| | Seconds until redundant | 5.2; 22.9; 10.5 | 15.9; 10.8; 13.8 | 1.31 |
| `get-large-cold` | MiB/s | 5,937; 5,993; 6,342 | 6,881; 6,728; 7,129 | 1.15 |
| | CPU µs | 32,084; 31,471; 30,833 | 28,206; 28,424; 27,253 | 0.90 |
| | p99 ms | 328; 320; 291 | 261; 264; 256 | 0.82 |

During a repair, `b949e985` had taken 496 to 544 µs. The likely cause of the rise is `7382dcca`, with which a node stops batching while it serves a repair: that trades
about a quarter more CPU time for throughput. It was not measured by itself here.
