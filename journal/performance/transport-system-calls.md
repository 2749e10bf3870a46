# System calls and wake-ups in the transport

## Problem

A 4 KiB S3 operation should cost 150 µs of server CPU and makes several calls. The transport had been written with two
unmeasured optimizations: it treated a short read as "socket drained" to save the read that returns EAGAIN, and it
yielded the processor before each flush.

## A wrong guess: a short read does not prove that it is safe to wait

`TestPartialFrameReleasesCapacityWhenClientDies` writes part of a frame and closes at once, 100 times. It timed out. With
edge-triggered polling the last bytes and the FIN can share one readiness event; the reader took the bytes, saw a short
read and slept. The dead connection kept its reserved request bytes until the idle timeout, so killed gateways could have
filled a node's admission limit. The reader now always reads until EAGAIN.

## Options

CPU µs per empty call, client plus server plus kernel, `BenchmarkEcho -cpu 2`, three alternating runs of 300 ms each. The
machine (32-core AMD EPYC VM) ran other builds, so differences inside the ranges mean nothing.

| Variant | 1 caller | 8 callers | 64 callers |
|---|---|---|---|
| A. short read, yield (has the bug) | 101, 127, 142 | 16.0, 18.1, 20.2 | 7.9, 8.0, 8.3 |
| B. read until EAGAIN, yield | 87, 120, 145 | 13.9, 17.2, 22.4 | 6.4, 7.7, 8.8 |
| C. B without the yield | 58, 71, 144 | 20.6, 28.6, 29.2 | 6.9, 10.3, 10.4 |
| D. B with `RawSyscall` | 57, 79, 95 | 10.9, 14.5, 16.9 | 5.5, 7.2, 7.7 |
| E. D without the yield | 75, 84, 86 | 18.9, 25.6, 28.2 | 8.2, 8.9, 9.6 |

- The extra read costs nothing measurable (A against B).
- The yield saves about 40% at 8 callers (B against C, D against E), because runnable callers join the batch. With one
  caller its effect is inside the noise.
- `RawSyscall` on the non-blocking socket lowers the median by 34% with one caller and 16% with 8 (B against D), although
  the ranges overlap. The presumed cause is that an ordinary system call wakes the runtime's monitor thread. It gains
  nothing at 1 MiB. Its cost is that a garbage collection can wait for one read or write of up to 256 KiB.

## Choice

D. Two findings matter more than the variants:

- Batching decides the cost: 79 µs alone, 7 µs among 64. Traffic that is spread over many peers batches less.
- More threads cost CPU. With `-cpu 8`, D takes 16.6 µs at 64 callers in place of 7.2, and 42 µs in place of 21 with
  4 KiB payloads. `ringstore dev` therefore limits `max_threads`.

At 1 MiB the profile is 42% system calls, 39% AES-GCM and 10% copies, so only leaving `crypto/tls` could gain much there.

## Pings during long polls

Every process holds a 3 s poll for catalog changes, and each poll caused 3 pings. Such a method now starts pings only
after its deadline. Idle cores with 240 nodes and 65,536 partitions, one 10 s sample each: nodes 0.72 before and 0.43
after, controllers 0.22 and 0.13, daemons 0.50 and 0.48. The daemons' idle cost has another cause.
