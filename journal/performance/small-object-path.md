# The small-object request path

**Problem.** The first working cluster (3dc792b) spent 398 µs of server CPU on each operation of the 4 KiB mix. The goal is 150 µs and 115,000 ops/s.

Figures are from otherwise idle virtual machines with 32 AMD EPYC vCPUs, `CGO_ENABLED=0`, default settings and the generator on the same machine:
median (range) of three alternating runs of 3 or 4 s with 1,024 connections and 10,000 Zipf keys. *Mix* is `-w mix` on 5 nodes. *Archive* is
`--cold-share .3 --size 4KiB-64KiB` on 14. Hypervisor steal reached 13% in single runs, so µs per operation is the steadier figure, and differences under 3% are noise.

| Workload, alternating | 3dc792b: thousand ops/s; µs | After | Highest p99 of GET, PUT and LIST, ms |
|---|---|---|---|
| Mix | 58.3 (58.0-61.3); 389 | 102.8 (92.0-107.7); 209 | 68 before, 35 after |
| Mix, 1,536 connections | | 105.7 (86.8-106.4); 207 | 50 |
| Mix, uniform keys | | 93.4 (75.3-98.6); 242 | 51 |
| Mix, one key | | 79.9 (74.4-81.0); 184 | 115 |
| Archive | 32.4 (27.4-35.5); 690 | 50.5 (45.6-52.6); 417 | 172 before, 108 after |
| Archive, 3,072 connections | | 61.6 (51.9-65.4); 350 | 224 |

No node exceeded 324 MiB. One key had reached 104,600 ops/s (101,900-110,400) before the commit window existed. Its rate above matches 64 writes per proposal
in a window of nearly 4 ms, so a proposal now takes 128. That has not been measured on an idle machine.

**Short runs overstate the rate.** Over 52 s at d7b1cea, which lacks the commit window, the mix fell from about 95,000 ops/s in the first 15 s to 75,000-87,000 in the last
15 s, when index compaction, checkpoints and blob collection all run. Whole runs cost 251 µs (245-260) with a p99 of 44 ms (38-45), and had no error.

## Roofline

| Part of one mix operation, from microbenchmarks with warm CPU caches | µs |
|---|---|
| One HTTP exchange on loopback | 16 |
| 2.6 remote calls, one of them with 4 KiB, at 8 to 64 callers per connection | 32-44 |
| 0.65 replica writes at 17 µs each in Pebble | 11 |
| 4,000 syncs a second at 250 µs each, over 100,000 operations | 10 |
| MD5, signature and checksums | 3 |
| Sum | about 80 |

A skeleton with the same messages, but no S3, ballots, listing or repair, took 141 µs. The profile is now flat: the kernel has 31% (a third of that is context
switches and wake-ups), allocation 8%, Pebble's skip list 5% and the Go scheduler 5%. No function of ours has 2% by itself. What remains is the number of
messages and wake-ups. The large step left is a read that asks one replica instead of three, which needs leases and so a bound on clocks.

## Each change by itself

Each row turns one change off in the same binary (d7b1cea). With all on, the mix had 94,800 ops/s (88,100-96,800) at 231 µs (227-240).

| Without | Thousand ops/s | µs | Kept |
|---|---|---|---|
| [Our HTTP server](../gateway/http-server.md) | 83.9 (80.6-84.9) | 269 (267-270) | Yes |
| Acknowledged writes leaving the record's history | 90.2 (88.3-91.7) | 243 (241-246) | Yes |
| A write-through value cache with entries of any size | 92.0 (89.3-92.5) | 240 (234-242) | Yes |
| Concurrent reads of a key sharing a probe | 92.4 (90.7-94.1) | 237 (232-241) | Yes: it bounds the load on a popular key's replicas |
| A GC target raised to one collection a second | 93.3 (82.5-93.6) | 236 (231-239) | No |
| Reused goroutines and timers in `sched` | 94.0 (87.2-97.5) | 230 (229-238) | No (23cfa66) |

| Change, against its own baseline | Mix, µs | Archive, µs | Kept |
|---|---|---|---|
| `dev` gives a node cores/nodes threads, not twice that | 249 to 220 | 565 to 502 | Yes |
| Yielding to runnable goroutines before each group commit | 231 to 212 | 548 to 470 | Yes, within the [commit window](../storage/storage-commit-window.md) |
| A fixed 2 ms between syncs | 220 to 211 | 523 to 518 | No: it also delays a lightly loaded node |
| Sleeping 200 µs before each RPC flush | 220 to 206 | 523 to 530 | No |
| Three yields before each RPC flush (9d17017) | 213 to 211 | 440 to 425 | No: throughput rose 1% |
| `runtime.entersyscallblock` around syncs (9d17017) | 213 to 211 | 440 to 446 | No: 3% more archive throughput, for a private runtime symbol |
| Huge pages for the heap | 220 to 230 | 523 to 513 | No; `MADV_COLLAPSE` also tripled the archive's p99 in two of three runs |
| Profile-guided optimization | 220 to 231 | 523 to 529 | No |
| Listening without MPTCP | 231 to 232 | 548 to 514 (505 to 498 without steal) | No |

Probes now name the blob that the gateway has cached, and the coordinator returns the blob when it resolves a record. Together with shared probes, that cut
separate blob reads from 21% of GETs to under 1%. It was not timed by itself, nor was caching the new versions of a cached key at their first read.

## History of a popular key

A record remembered its last 128 writes for 30 s, several KiB that every overwrite sent, logged and indexed three times. A shorter limit would turn more retries into
503s. Instead the gateway acknowledges a write once it can no longer retry it, so the history holds little more than the writes in flight, and forgets fewer of those
than before. The first version overlooked that the history also proves a replaced blob to be garbage. `AcknowledgedThrough` now tells a sweep that
it may raise the fence at once. Streamed uploads are never acknowledged, because raising their fence would fail uploads in progress.

## Wrong guesses

- **Garbage collection looked like the obvious first fix.** The adaptive target (`internal/gctune` in ce16666) took a node from 210 to 560 MiB, and saved 2% on the mix and nothing on the
  archive. Without cgo, Pebble's memtables and cache are on the Go heap, where they already act as ballast. A build with cgo
  used 7% to 9% more CPU per operation, in single runs on a loaded machine.
- **A profile of an overloaded machine misleads.** It charged 2.6% to stack growth and about as much to timers. Removing both changed nothing on an idle machine.
- **Batching mattered more than instructions.** One `runtime.Gosched` gained as much as the history and the value cache together: larger groups save syncs, and their replies share writes.

Not built, because the profile gives each at most 3%: version-only probe replies, a direct local call, and a read rule that skips the resolve (15% of GETs in the mix).
Running handlers on the connection's reader would let one slow disk read block a peer's other calls and its pings.
