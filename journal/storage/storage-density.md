# Storage: 15 million replicas on a device

At 4.8 million replicas per node, a cluster had lost 36 to 45% of its throughput, and index lookups were 27 to 39% of its CPU under writes.
The old `BenchmarkDensity` showed none of it: its values were zeros, and it did not look up a record before writing it.
The new one copies the lengths of a node's entries (record 55 + 262 bytes, blob 77 + 77, change 25 + 59), and waits for compaction.

Figures are single runs on 8 cores of a 32-vCPU AMD EPYC guest, on tmpfs, with four variants running at once. A read is a record and its blob.

## Each change by itself

| Variant | Replicas | CPU µs per write | CPU µs per read | File reads, and their bytes, per read | Disk bytes |
|---|---|---|---|---|---|
| Before (`004b772`) | 1.5 million | 154 | 54 | 2.9; 3,630 | 446 |
| After (`518130e`) | 1.5 million | 35 | 58 | 1.9; 7,993 | 239 |
| Without inline blobs | 1.5 million | 70 | 81 | 2.9; 6,925 | 445 |
| Without the record filter | 1.5 million | 71 | 77 | 2.0; 8,149 | 236 |
| After | 15 million | 61 | 84 | 2.0; 8,583 | 229 |
| Without cache growth | 15 million | 51 | 246 | 3.7; 64,800 | 230 |

The old code did not reach 3 million in the 285 s that the run had. Read times vary by 30% from one stage to the next.

- **Inline blobs.** A segment of 64-byte blobs is 70% garbage as soon as the index is flushed, so every blob was relocated, at two lookups and
  one more index entry. Up to 256 bytes now go into the index entry. This helps only tiny objects and the fragments of small ones.
- **Record filter.** Pebble's `Get` skips the filters of the last level, so each new key cost a data block. An iterator that uses them was built
  first, and still took about 19 µs, because it opens a table in every level. One Bloom filter for all records takes 0.1 µs.
- **Cache growth.** From 7.5 million replicas, index and filter blocks no longer fitted into 32 MiB. A larger fixed cache would also fill on
  a small node, so the cache grows by 1/48 of the index.

On five local nodes, alternately before and after `9fc4110`, a PUT of a new 64-byte object took 477, 468 and 421 µs of server CPU, and then 359, 301 and 311.
The 4 KiB mix, which only overwrites, took 258, 217 and 218 µs, and then 219, 196 and 209. The machine was heavily loaded.

## Wrong guess: the shape of the tree

Write amplification looked like the main cost, and memtable and level sizes like its cure. None of them mattered much. These runs had 4 cores,
inline blobs and the iterator instead of the filter. Each figure is the mean of the stages that end at 6 and 7.5 million.

| Variant | CPU µs per write | Bytes written | Peak MiB at 7.5 million |
|---|---|---|---|
| 32 MiB memtables, 4 flushes per compaction, base level 64 MiB, multiplier 10, 8 KiB blocks | 83 | 2,960 | 431 |
| 16 MiB memtables | 87 | 3,080 | 390 |
| 64 MiB memtables, base level 256 MiB | 86 | 3,410 | 923 |
| 8 flushes, base level 256 MiB | 93 | 3,410 | 457 |
| 4 KiB blocks | 90 | 3,110 | 443 |
| 4 MiB tables, no multi-level or tombstone compactions | 79 | 2,950 | 431 |
| Base level 48 MiB, multiplier 5 | 80 | 2,810 | 431 |

The choice is the last row with 16 MiB memtables, which keep small nodes small.

## What remains

On the device alone, a write at 15 million costs 1.8 times the CPU that it does at 1.5 million, and a read 1.1 to 1.7 times, because the tree has more levels.
Half of a lookup is loading one data block (system call, allocation, decompression, cache insertion), and a fifth is opening a table in each level.

Not built: storing a blob's entry next to its record. It would save one of the two block reads, but every scan of records would also walk
over the extents of large objects and the trash of popular keys.
