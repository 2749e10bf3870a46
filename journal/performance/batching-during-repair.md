# A repair stops the batching only in an open loop

**Problem.** With a node dead, a core served [0.90 times](../measurements/request-cost-against-the-third-release.md) the operations of the third release. The suspect was
`7382dcca`, with which a node uses all processors while it serves a repair. That commit had never been measured by itself.

**Measurement.** `740b038b` ran with and without that state, alternately, on an otherwise idle machine with 32 vCPUs.

| Case | Figure during the repair | All processors | Batching | `3f63cf64` |
|---|---|---|---|---|
| `dead-node`, a closed loop | CPU µs per operation | 655; 629; 588 | 846; 505; 481 | 522; 553; 623 |
| | p99 ms | 91; 89; 37 | 90; 41; 39 | 64; 54; 3,228 |
| | ops/s | 23,741; 22,627; 33,348 | 12,715; 27,691; 28,656 | 25,362; 24,277; 23,888 |
| `repair-under-load`, an open loop | CPU µs per operation | 4,984; 5,085; 4,739 | 4,876; 4,778; 5,171 | |
| | p99 ms | 122; 146; 116 | 166; 183; 144 | |

The host withheld 391 CPU seconds from the first pair of `dead-node`. The flags were `PEAK_WARMUP=5 DURATION=5 CONNECTIONS=176`, and `KEYS=400000 PEAK_WARMUP=5 DURATION=4` for the open loop.

**Decision.** Each choice wins one case. Batching saves a fifth of the CPU time in the closed loop, and all processors cut a quarter from the p99 in the open one.
The governor already tells the two apart, so the state `repair` now requires an open loop.
