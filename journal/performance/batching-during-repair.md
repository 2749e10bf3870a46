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

## Result

`64f2bfd5` against `3f63cf64`, in three alternating runs with the flags of `dead-node` above. No run had an error.

| `dead-node` | | `3f63cf64` | `64f2bfd5` |
|---|---|---|---|
| Healthy | ops/s | 26,262; 26,904; 25,779 | 26,537; 26,163; 27,222 |
| | CPU µs; p99 ms | 430, 399, 417; 55, 65, 77 | 413, 399, 435; 59, 77, 70 |
| Repair | ops/s | 22,275; 25,250; 23,924 | 30,533; 31,750; 27,314 |
| | CPU µs; p99 ms | 586, 494, 505; 3,736, 72, 79 | 540, 515, 635; 60, 50, 48 |

**A core serves 0.94 times the operations of the third release, so the target of 1.5 is still missed.** The ranges overlap. The median of 540 µs lies between the 629 and the 505 of the
first table, which is another series. The governor's states were not recorded, so it is unknown whether the nodes batched throughout.

The same runs measured `kill-and-pause` for `64f2bfd5`. Its target is 1.5 times the healthy p99, and **two of three runs miss it**. The cause was not examined.

| ops/s | p99 healthy; impaired, ms | Ratio | Errors |
|---|---|---|---|
| 19,968 | 25; 52 | 2.08 | 0 |
| 18,776 | 27; 37 | 1.38 | 0 |
| 23,418 | 32; 110 | 3.44 | 0 |

No run had a listing that waited for [a paused primary](../listing/exited-primary.md) in its p99.
