# The fixed cost is that of starting on cold caches

## Problem

At 480 ops/s per node an operation cost about 820 µs, against 440 in a closed loop. The targets were 0.7x the first figure, and 1.5x
the operations per core with a node dead. We suspected timers, idle partitions, the garbage collector and bare acknowledgments.

None of them is large. A virtual processor that sleeps loses its caches, and the request path touches much code once for each wake-up.
A C program followed 2,048 pointers in 128 KiB after each sleep, on the busy development machine:

| Sleep, µs | 0 | 50 | 300 | 500 | 1,000 | 2,000 |
|---|---|---|---|---|---|---|
| Mean ns for each load | 5 | 22 | 71 | 79 | 105 | 137 |

The sleep itself took 17 to 34 µs of CPU time, and a node switched threads 2,600 times a second.

## Roofline

| Part of a node's profile at 480 ops/s, with the changes below but a tick of 1 ms | Share |
|---|---|
| `sendto` and `recvfrom`, for 12 TCP segments. Bare acknowledgments from `recvfrom` are 1.4 points of it | 19% |
| TLS, framing and MessagePack | 19% |
| HTTP, S3, encryption and the gateway's rounds, without system calls | 19% |
| Handlers and coordinators, including background work | 16% |
| Commits: 400 syncs a second, at about 150 µs each before any data | 14% |
| Sleeps, polls and the scheduler | 11% |

Allocation is 5 points across all rows, and the collector 0.8. No function of ours has 1%. With warm caches,
[microbenchmarks](small-object-path.md#roofline) suggest about 200 µs for this mix. Only deep queues keep the caches warm: one saturated thread
for each node reached 390 µs, with a p99 of 50 ms. So 0.5x at this rate is out of reach, and 377 µs with a node dead is below the cost of a healthy cluster.

## When to sleep

The poller woke on a grid of 500 µs, polled once, and did that work. What arrived meanwhile waited for the next tick, although the caches were warm.
It now polls again until a round is nearly empty, and only then sleeps. In queueing terms, gated service became exhaustive service.

Both series ran on an idle machine of 32 cores with 14 nodes and 15,000 keys. The timing was switched at run time, and measured for 3 s in each
of three clusters (`benchmarks/timings.sh` in the named commits). Latencies are in ms, for the fastest and the slowest operation.

| `dc3d472d`; a PUT has 4 or 5 round trips | CPU, µs | Thread switches/s | Worst p99 |
|---|---|---|---|
| Before: tick 500 µs, standby 1 ms | 850, 805, 1,020; again 930, 793, 836 | 2,600 | 18 |
| **Failed:** tick 1 ms, the same standby | 1,108, 975, 781 | 2,100 to 3,400 | 31 |
| Tick 1 ms, standby 2 ms | 818, 751, 718 | 1,750 | 25 |
| **Not kept:** tick 1 ms; a `timerfd` wakes the standby only after a long round | 841, 734, 745 | 1,550 | 23 |
| ... tick 2 ms | 707, 628, 611 | 1,135 | 34 |

| `4074e6cf`; a PUT has 2 or 3 | CPU, µs | p50 | Worst p99 |
|---|---|---|---|
| Tick 500 µs | 758, 694, 972; again 786, 753, 774 | 1.8 to 7 | 13 |
| Tick 1 ms | 924, 840, 717 | 3 to 13 | 36 |
| Tick 2 ms | 656, 552, 612 | 5 to 17 | 33 |
| Exhaustive, sleep 0.7 ms; a round below 20 µs is empty | 739, 662, 701 | 2.6 to 10 | 20 |
| ... sleep 1 ms | 717, 623, 697 | 3 to 12 | 23 |
| ... **sleep 1.5 ms, standby 3 ms** | 629, 577, 599 | 4 to 16 | 25 |
| ... sleep 1 ms, standby 3 ms; **a round below 100 µs is empty** | 690, 626, 642 | 3 to 12 | 22 |

`71d8e06c` combined the bold settings, and [a later measurement](limits-of-the-request-cost.md) shortened them. **It was a trade:** it saved a fifth of the CPU time, doubled the median, and spent more of the p99 than the shorter
PUT had gained. So it applied only while the process's own S3 requests averaged under 12 ms. A slow network, a hard disk or a fault brings back the
short sleep, and closed-loop clients never get the long one. To prefer latency everywhere, delete `economicalTiming`.

| Closed loop, `4074e6cf`, 256 connections | Thousand ops/s | CPU, µs | p99 |
|---|---|---|---|
| The policy of that commit | 37 to 48 | 463, 478, 446; again 525, 525, 506 | 32 to 74 |
| Exhaustive, sleep 200 µs | 38 | 521, 449, 444 | 42 |
| Exhaustive, sleep 500 µs, standby 2 ms | 35 | 487, 434, 408 | 41 |
| **Not kept:** tick 200 µs, standby 3 ms, busy limit 6 ms | 32 | 420, 382, 389 | 52, 44, 54 |

The last row gives up a quarter of the throughput, and has no latency left for a dead node. At 176 connections every timing cost 400 to 490 µs.

## Smaller changes

These ran on a busy machine, with the variants on alternate nodes of one cluster. That method resolves about 2%.

| Change | Gain by itself |
|---|---|
| A daemon starts its jobs on four shared ticks a second, where it woke about 25 times | 16 to 9 µs for each operation, and half the daemon's thread switches |
| The keyring keeps the expanded wrapping keys | 0.3% of the profile; not measurable |
| A handler responds through an interface | Two or three fewer allocations for each call; not timed |
| **Failed:** no read that returns EAGAIN | 612 to 628 µs |
| **Failed:** Reno in place of BBR | 675 to 673 µs |
| **Failed again:** profile-guided optimization | 948 to 959 µs |
| **Failed:** `GOEXPERIMENT=sizespecializedmalloc` with `GOAMD64=v3` | 801 to 818 µs |
| **Not kept:** huge pages for the code too | 859 to 818 µs in one run with overlapping ranges, and [nothing before](../gateway/request-memory.md) |

A second system call, or a second handoff between goroutines, runs on warm caches. That explains why removing one shows no gain.

| Not built | Reason |
|---|---|
| `io_uring` for the sockets | It keeps the TCP path, so the profile leaves it about 4%. Container runtimes commonly refuse it, so both paths would stay. |
| Shared ticks in the controllers | They take 14 µs for each operation on 14 nodes, and their timers do not grow with the cluster. |
| All nodes wake at the same instant | It needs clocks within 100 µs, and a round trip below that. |
