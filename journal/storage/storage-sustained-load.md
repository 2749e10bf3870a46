# Storage under sustained load: the disk, the commits and the index

**Problem.** `archive` varied between 24,000 and 46,000 ops/s, and the shared disk was suspected. Small blobs are written twice, and `hot-mix` nodes left threads idle.

*Idle machine* is a fresh guest with 32 AMD EPYC vCPUs. All other figures are from such a guest at a load average of 30 to 60 from other work.

## Where the time goes

`perf` of `53894c7` after 35 s of `archive`, and in the first 26 s of `hot-mix`, in percent of the servers' CPU:

| | All storage | Commits, with `io_submit` and applying | Writing the segments | Index lookups, and those in Pebble | Blob reads without the lookup | Flushes and compactions |
|---|---|---|---|---|---|---|
| `archive` | 13.8 | 5.2 | 1.8 | 1.9; 0.7 | 0.9 | 1.6 |
| `hot-mix` | 18.7 | 3.7 | 0.9 | 5.5; 3.3 | 1.4 | 4.3 |

The kernel's workers, which complete the direct writes, add 1 to 2% outside the processes. During a repair, storage took 18.6% (`pprof`, on tmpfs), of which seeks were 3.7%.

## The slow mode is the disk's rate of new blocks

`archive` at 256 connections on the idle machine, 10 s after 35 s, in this order. `e2feffc` also has changes outside storage.

| Build | ops/s | p99 ms | CPU µs | Slow phase of the disk |
|---|---|---|---|---|
| `53894c7` | 37,960 | 77 | 542 | Under 4 s, in the warm-up |
| `e2feffc` | 45,233 | 35 | 479 | 12 s, in the warm-up |
| `53894c7` on tmpfs | 39,428 | 54 | 579 | None |
| `e2feffc`, frames above 16 KiB written only to their segment | 31,214 | 89 | 565 | From 20 s to the end |
| `53894c7` | 39,305 | 72 | 523 | 4 s, in the warm-up |
| `e2feffc` | 47,546 | 38 | 453 | 12 s, in the warm-up |

In every run on the disk, the slow phase began after about 20 s, or 12 GiB of new blocks. A write then takes 2.3 ms instead of 0.3, and the disk accepts 310 to 390 MiB/s of new bytes.
Outside that phase it takes 1,100 MiB/s, half of them in the rings, and tmpfs is no faster. We take it for the host's limit on dirty pages, and did not observe the host.

An operation stores about 13 kB, which by arithmetic is the payload of its copies. So that phase allows 25,000 to 31,000 ops/s, and a result depends on whether it lasts into the measured 10 s.

| Option | Result |
|---|---|
| Write larger frames once | **Rejected.** It halves the bytes and leaves the requests equal, because each sync also writes the inode. The slow phase takes 385 MiB/s of new bytes instead of 320, and the fast one no more than before. A buffered append of 48 KiB and its sync take 270 µs of CPU and 690 µs, against 80 and 250 in the ring. |
| Direct writes to preallocated segments | Not built. The same write takes 135 µs of CPU and 400 µs, and the first read of each blob would go to the disk. |
| Recycled segments | Not built. Replaced blobs stay in the trash for three days, so a run frees nothing. |
| Huge pages for the frames | Not built. At 48 KiB, the difference was within the noise. |
| Write the segments in pieces of 1 MiB instead of 256 KiB | Kept. Caching 2 MiB took 1,100 µs in unaligned pieces of 230 kB and 800 in aligned ones of 256 KiB. The product's gain was not measured by itself. |

## Fewer commits gain nothing

The prototype `4325893` changes the shortest time between two frames every second. Each row is 5 s of one run.

| Interval | `archive`: frames/s per node; ops/s; CPU µs | `hot-mix` |
|---|---|---|
| None | 516; 29,377; 540 | 493; 66,063; 245 |
| 2 ms | 345; 29,882; 539 | 312; 64,105; 259 |
| 4 ms | 216; 28,894; 563 | 203; 62,182; 268 |
| 8 ms | 121; 27,474; 571 | 118; 64,646; 240 |

**Wrong guess:** that a quarter of the commits would save most of their 5%. The waiting clients take as much batching from the transport.
The last column also shows that the single committer does not limit `hot-mix`: four times its latency changes nothing. Back-to-back commits were left at 140 to 178 µs.

## Blocking syncs idle a processor

Go gives away the processor of a blocked thread only when its monitor thread wakes, and that sleeps for up to 10 ms in a busy process. A node wrote 2 MiB to its segment 14 times a second,
each time with a blocking sync and a blocking write of the ring's header. Both now use AIO. Alternating every second for 30 s, `archive` went from 25,997 to 26,617 ops/s and from 516 to 506 µs,
with a standard error of about 10 µs. Up to 0.5% of that CPU time has only moved to the kernel's workers.
A frame that goes straight to its segment still blocks. With AIO, `BenchmarkCommit/medium` was slower in five pairs of five: a median of 1,207 µs against 866.

## The index

`BenchmarkOverwrites` is one replica's share of a Zipf mix, with checkpoints and trash. Eight variants ran at once. The counts repeat within a few percent, and the times within 10%.

| Variant | MiB compacted | Lookups in Pebble | CPU µs | Peak MiB |
|---|---|---|---|---|
| Before | 836 | 291,000 | 17.2 | 349 |
| No compactions for the density of deletions | 265 | 283,000 | 14.6 | 328 |
| Also 8 flushes for each compaction | 148 | 282,000 | 15.2 | 364 |
| Also a base level of 128 MiB | 349 | 284,000 | 15.3 | 331 |
| Also a value cache of 64 MiB | 271 | 180,000 | 14.3 | 388 |
| Also flushed entries evict unread ones | 262 | 336,000 | 15.3 | 340 |

23 of 28 compactions had been started by the deletions of the change index, so nearly every flush rewrote the base level. The threshold is now half of a table's blocks, which still covers a purge.
Uncompressed tables were no faster. Three small changes were not measured by themselves: a map in front of the tree of key groups, forward seeks that leave a source in place, and cached lookups that write no shared counter.

### The value cache

After 40 s of `hot-mix`, lookups that missed it were 4.4% of the CPU. The entries of replaced blobs had taken every free way, so no flush could add a live one.
This table counts the lookups that found a value in Pebble, during 2.5 million operations of the same benchmark after its warm-up:

| Variant | Records | Blobs |
|---|---|---|
| 32 MiB | 75,000 | 109,000 |
| 64 MiB once a quarter of the entries have had a hit | 27,000 | 89,000 |
| Also an accept evicts the blob that it replaces, and so does the trash (chosen) | 8,000 | 15,000 |

The chosen variant took 13.7 µs against 15.7, side by side. Eviction without the larger cache removed only 29% of the lookups, and at the trash alone 3%.
In one run of `hot-mix` before and one after, those lookups fell from 4.4% to 1.1% of the CPU, and all storage from 22.0% to 16.3%, of which 1.2 points are variation in compaction.
The total was 232 µs in both, on a busy machine. The benchmark's 60,000 keys fit into 64 MiB; a node with many more active keys gains less. Uniform reads of a large index do not grow the cache.
**Rejected:** growing the cache only by misses. It lowered the peak under pure writes from 524 to 440 MiB, but every key of a newly written set then misses once.

**One entry for a small replica** was not built. Applying all operations is 0.8% of `archive` and 1.0% of `hot-mix`, and the third change of a blob's entry comes days later.

## Opening and memory

Eight workers now measure the blob files: 4 s per million instead of 18, at the same CPU time. The peak under writes at full rate remains 510 to 525 MiB. At 75,000 replicas a second the flush
falls behind, so both write buffers and Pebble's batch have 32 MiB each. Writing tables directly would save the batch, and smaller buffers would cost compaction; neither was built.
