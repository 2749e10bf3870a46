# Few processors, and batching at the receiver

[single-poller.md](single-poller.md) later replaced the several pollers by one, and extended batching to some closed loops.

## Problem

At 480 ops/s per node an operation cost about 1,900 µs of CPU, against 750 at saturation. Most of the difference is waking
threads: each message woke the network poller, which woke a second processor to look for work. A throwaway patch with one processor
and a 1 ms tick cost 1,130 µs on separate machines, but more than doubled the p99.

Unless stated, figures are from 14 virtual machines of 4 cores with one node each, `archive` at 6,720 ops/s, runs of 12 to 20 s.
CPU is the median node's, in µs per operation. The p99 is that of cold PUT, in ms. The network is a tunnel with a round trip of 2 ms. Its speed
drifted (the p99 without batching went from 38 to 78), so only rows of one table compare.

## Why one processor has a long tail

| One series, the variant switched at run time | CPU | p99 |
|---|---|---|
| 4 processors, no tick | 1,630 | 50 |
| 1 processor, no tick | 1,190 | 108 |
| 1 processor, 1 ms tick | 1,020 | 291 |
| 1 or 2 pollers and a standby, 1 ms tick | 1,300 | 70 |

The long tail appears without any tick, and a second processor that only watches removes most of it. The explanation comes from the runtime's
source, not from a trace. Go polls the network only when a processor has nothing to run, or every 10 ms. So a compaction or a
collector's worker delays every message by a 10 ms time slice, and a cold PUT passes about a dozen such points. The tick makes it worse:
the processor is never idle, so the monitor thread slows to 10 ms, and needs two rounds to take a processor back from a blocking system call.

## Design

Each processor has a goroutine that sleeps in a raw system call when nothing else is runnable. No processor is then idle, so the scheduler
wakes no thread. One of them is a standby that does not poll. When it sees that another has been busy for 1 ms, all of them release their
processors for 2 ms, and the ordinary scheduler steals work. This needs no hint from background code and does not stop the world.
Raising GOMAXPROCS on demand was rejected: the call waits for a running collection, and nothing can make it while the only processor is held.

| Two runs each | Tick, busy limit, standby interval in µs | CPU | p99 |
|---|---|---|---|
| No batching | | 1,610, 1,590 | 47, 44 |
| 2 processors | none | 1,380, 1,440 | 60, 42 |
| 2 pollers, no standby | 1,000, 2,000 | 1,210, 1,220 | 79, 52 |
| 1 poller and a standby | 1,000, 2,000, 2,000 | 1,080, 1,070 | 58, 58 |
| | 500, 4,000, 4,000 | 1,090, 1,090 | 63, 60 |
| | 500, 2,000, 2,000 | 1,100, 1,100 | 57, 58 |
| | 250, 2,000, 2,000 | 1,100, 1,140 | 53, 53 |
| **Chosen** | 500, 1,000, 1,000 | 1,160, 1,170 | 51, 47 |

The length of the tick matters less than having one processor, and the standby's reaction time sets the p99. A suspension of 2 ms
instead of 5 ms, a second standby and a 250 µs tick changed nothing beyond the noise. A later series gave 5 to 10% less CPU
with a 1 ms tick at an equal p99, but such a tick would hide the think time (below). Forced on an idle node, the two goroutines cost 0.12 cores.

## When to batch

A tick slows clients that wait for each reply. With a forced poller, 4 such clients on 14 nodes fell from about 2,500 to 1,260 ops/s,
and 16 on 5 nodes from 10,800 to 6,500 (one machine of 8 cores).

| Signal | Result |
|---|---|
| **Failed:** stop if the request rate falls by a quarter, with a backoff | Each node took its reference rate while others already batched. 4 clients on 5 nodes: 2,470 instead of 4,680 ops/s. Pauses of the load also started the backoff |
| Think time at the gateway, passed on in one bit of each frame | 4 clients: 4,960, 5,610, 5,290 against 5,190, 5,500, 5,330 without the governor. 16, 64 and 256 clients: inside the noise |
| **Failed:** batch anyway if the threads wait in the kernel's run queue | The ratio of waiting to running was 0.4 to 1.5 on a machine with idle cores, so it cost 10%. It is not needed: at saturation the think time exceeds 1 ms by itself |

On a saturated machine (14 nodes, 8 cores, 48 clients) the governor raised 5,800 ops/s to 8,000. It therefore replaces the flush window,
the commit window and `/proc/stat`. With 5 nodes and 256 clients it changes nothing, because their queues already form batches.

## Cost of a call

After these changes the profile at the archive's rate is flat: socket writes 12%, reads 6%, the pollers 6%, `io_submit` 6%, TLS 5%, the scheduler 5%.

| Change | Gain by itself |
|---|---|
| `Signal` on a `sync.Cond` with one reused timer | `BenchmarkSignal`: 1.6 instead of 2.1 to 2.5 µs, 3 instead of 7 allocations. A pool of timers would break `testing/synctest` |
| One yield for each batch of writes, not for each connection | Waking workers fell from 1.2 to 0.6% of the profile. Nothing in `BenchmarkEcho` |
| A TLS record's header and body in one read | Nothing measurable |
| No allocation sampling without `--profiling` | 0.8% of a profile |
| **Failed:** `GOGC=300` | `hot-mix` on 14 separate machines of 4 cores, 28 pairs of 7 s: about 6% more CPU and 55 MiB more memory |
| Not built: pooled calls, inline handlers, skipping the read that returns EAGAIN | At most 2% each, by the profile. The last one loses the end of a stream ([transport-system-calls.md](transport-system-calls.md)) |

## Result

`9b1404e`, which includes other work on the request path, against `20e8039`. Runs alternate.

| | `20e8039` | `9b1404e` |
|---|---|---|
| `archive-rate`, 32 cores, 6 s after 4 s: CPU; p99 | 1,923, 1,687, 1,615; 17, 10, 9 | 739, 657, 651; 20, 16, 18 |
| `archive`, 192 connections, 5 s: ops/s; p99 | 20,200, 28,800, 30,800; 90, 34, 34 | 35,400, 43,200, 44,600; 59, 45, 45 |
| `hot-mix`, 4 s: ops/s | 95,900, 117,200, 114,000 | 101,100, 118,500, 112,900 |
| One node per machine, 20 s after 30 s, shortly before that commit: CPU; p99 | 1,720, 1,740; 97, 93 | 1,100, 1,110; 77, 70 |
| `idle-client`, 8 cores: median hot GET; cold PUT | 0.66, 0.65, 0.57; 4.1, 4.1, 3.7 | 0.59, 0.62, 0.58; 3.9, 4.0, 3.9 |
| 8 MiB cold GET; PUT, 8 cores, MiB/s | 3,350, 3,590, 3,310; 960, 760, 770 | 4,370, 3,080, 2,790; 820, 820, 680 |

The large transfers vary too much to show a difference of 5%.

Three later runs of `8b92d0a` with one node per machine gave 1,040, 1,000 and 1,070 µs, with a p99 of 66, 46 and 80. The generator failed
in the runs of `20e8039` between them, so they have no baseline of their own.

On 32 cores with 2 threads per node, `archive` is the same with and without the governor, and so is `hot-mix`. More generator threads
do not raise `hot-mix` either. Its nodes use about 4 of their 6 threads; the reason was not found.
