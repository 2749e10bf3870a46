# No setting halves the cost of a small request

**Problem.** Against `3f63cf64`, the targets were 1.5x the operations per core with a node dead, and 0.7x the CPU time at 480 ops/s per node. `b949e985` had 1.03x and 0.85x.
It had doubled the latency at that rate, and in three runs its closed loop was slower: 26,100 ops/s against 31,600.

**Method.** Separate runs of one binary differ by 10%. So all 14 nodes of one cluster switched to another variant every 250 ms, in random order, and counted their CPU time
and the durations of S3 requests (`benchmarks/variant_series.sh` in `d2bc61f1` and `99ee9e1f`). Each cell is one run of 40 or 50 s with 30,000 keys on an idle machine with 32 vCPUs.
Two identical variants differed by up to 4%, and by 10% on a busy machine. Percentiles cover all operations, inside the gateway. The machine has no instruction counters.

## Roofline

| Share of a node's profile | Closed loop, 428 µs | 480 ops/s, 660 µs |
|---|---|---|
| `sendto` and `recvfrom`, for 4.1 calls and one HTTP exchange | 25% | 22% |
| The transport outside the kernel, with TLS and MessagePack, about | 20% | 18% |
| HTTP, S3, encryption and the gateway's rounds outside the kernel, about | 21% | 15% |
| Handlers of probes, accepts, puts and updates | 12% | 10% |
| Commits and their system calls | 8% | 12% |
| Poller and scheduler | 5% | 12% |
| Across these rows: AES; allocation; copies; MD5 | 6%; 4%; 4%; 1.5% | 4%; 4%; 3%; - |

- **Calls.** The 4.1 are 2.4 probes, 0.7 fragments, 0.5 accepts, 0.2 updates and 0.2 listing feeds. A read without a lease needs a quorum, so the bound is about 3.7.
- **Bytes.** An operation commits 11.8 kB, of which 11.3 kB are its replicas and fragments. The log writes them twice.
- **Lookups.** `Peek` has 1.5%. **Signatures** have 1.2%, with cached keys.

1.5x means removing a third of the time. A transport that cost nothing outside the kernel would remove a fifth. No function of ours has 1%, and the rest is
[memory latency](../gateway/request-memory.md). What remains are decisions about the product: read leases, or datagrams in place of TLS.

## Closed loop, 176 connections

| Variant | Thousand ops/s | CPU, µs | p99, ms |
|---|---|---|---|
| Unchanged, twice in each run | 25.3, 27.1; 29.6, 28.2 | 460, 441; 415, 424 | 38, 36; 30, 33 |
| The tick of `3f63cf64` | 25.3; 30.3 | 460; 408 | 40; 29 |
| Standby every 4 ms | 24.4; 27.1 | 446; 412 | 38; 33 |
| ... and a sleep of 400 µs | 21.5; 24.8 | 451; 397 | 41; 35 |
| 2.5 ms between syncs | 25.1; 29.1 | 455; 411 | 37; 32 |
| No early hedges | 26.2; 28.4 | 456; 418 | 35; 35 |
| Unsafe: raw `io_submit`, and no log position on tmpfs | 25.7; 28.7 | 453; 431 | 39; 31 |
| Unsafe: no read that returns EAGAIN | 27.1; 30.0 | 440; 413 | 34; 30 |
| No poller | 28.5; 37.9 | 604; 523 | 39; 27 |

Nothing but the last row exceeds the noise, so nothing was kept. **Wrong guess:** the new poller does not cause the lower rate. Four later runs with 100,000 keys and default
timing had 30,300 to 31,700 ops/s at 412 to 446 µs, so the regression did not repeat.

**Early hedges** are 0.001 calls for each operation on an idle machine. On one whose processors other programs had taken, hedges rose from 0.11 at `3f63cf64` to 0.41, and the committed bytes by 13%.
A process that waits for a processor uses little CPU time, so it does not count as busy. **Failed:** counting closed-loop clients as load changed nothing, presumably because they are delayed too, and then do not look like a closed loop.

## 480 ops/s per node

| Sleep; standby | CPU, µs, in two runs | p50, ms | p99, ms |
|---|---|---|---|
| The tick of `3f63cf64`: 500 µs; 1 ms | 777, 708 | 2 | 10, 8 |
| 400 µs; 1 ms | 719, 703 | 2 | 9, 9 |
| 500 µs; 4 ms | 666, 650; again 686, 632 | 2 | 12, 13 |
| ... and 3 ms between syncs | 678, 615 | 2 | 18, 16 |
| 500 µs; 10 ms | 669, 651 | 2 | 20, 20 |
| 1 ms; 4 ms | 616, 592 | 2.5 | 14, 15 |
| `b949e985`: 1.5 ms; 3 ms | 621, 553 | 3.5 | 19, 17 |

| Second series | CPU, µs | p50 | p99; p99.9 |
|---|---|---|---|
| 400 µs; 1 ms | 774, 668 | 2 | 11, 9; over 200, 13 |
| 400 µs; 4 ms | 731, 636 | 2 | 13, 10; 21, 16 |
| **Failed:** 400 µs; 10 ms, and each blocking system call wakes the standby | 756, 649 | 2 | 18, 16; 27, 24 |
| **1 ms; 2 ms (chosen)** | 664, 588 | 2.5 | 14, 13; 18, 17 |
| 1 ms; 4 ms | 651, 589 | 3 | 16, 16; 26, 25 |

**Wrong guess:** blocking calls are not why the p99 follows the standby's interval. They held the poller for 2 ms only once in several seconds. The cause was not found.

Every gain here costs latency. The choice gives back about 4% of the CPU time of `b949e985` for a quarter of its p99. It applies only while requests average under 6 ms, in place of 12,
so a network with round trips of 4 ms keeps the short sleep. The sleep does not depend on the requests of one connection, but 240 nodes were not measured.
