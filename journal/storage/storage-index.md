# Storage: the cost of the index

Problem: with 1.5 million objects a batch cost 99 µs of CPU, 45% of it in Pebble lookups. Storing a blob looks up the entry that it may replace, and Pebble's `Get` skips the Bloom filters of the last level.
With 4 KiB blobs the log write and sync, which is the floor, took 16% of a grouped batch, or about 10 µs.

Cumulative changes, single runs on a heavily loaded machine, in CPU µs per batch:

| Change | 1 million 64-byte blobs | 100,000 4 KiB blobs |
|---|---|---|
| Start | 82 | 59 |
| One iterator per frame, with last-level filters | 67 | 56 |
| 8 MiB tables with one index block | 62 | 61 |
| 16 MiB memtables, fewer forced flushes, up to 3 compactions | 61 | 49 |
| Value cache | not run | 57 |

The right column is mostly noise.

## Value cache

A direct-mapped cache without pointers, in front of Pebble, took `Get` from 3.4 to 1.8 µs and `ReadBlob` from 6.0 to 3.4 µs over 10,000 objects. A lookup of a new absent key rose from 2.4 to 3.9 µs.
On a 5-node cluster the mixed workload went from 757 to 740 µs per operation, which is within the noise. The cache grows from 64 KiB to 32 MiB, so it is the first thing to shrink if memory is short.

## Wrong guess

Uniform reads seemed to cost 100 µs. The benchmark counted compaction that was still running; on a read-only device they cost 19 µs.

## Next limit

Records become garbage in the log once the index is flushed, so every segment of tiny blobs is compacted once, at two lookups and one index write per blob.
