# Uncached reads: one replica reads the record

This optimization was [removed](../protocol/silently-older-records.md).

**Problem.** At 15 million replicas per node, uniform GETs from disk reached 53% of their rate at 1.5 million, and the target was 75%. Each made 3.6 disk reads:
the record on three nodes, and the body on one. The smaller index is mostly cached again within a run, so the ratio measures the cost of those reads.

## Options

| Option | Disk reads for a body of 64 bytes | Result |
|---|---|---|
| Store the blob's entry beside its record | 3 | Not built. It needs a migration of every blob entry, and scans of records would walk over extents and trash. |
| Replies with only a version | 4 | Not built. The version is on the disk too. |
| Keep every version in memory | 2 | Not built. About 12 bytes for each record, and a scan at each start. |
| A replica omits a record that it knows to be at or below its checkpoint | 2 | Chosen. |

Replicas that are complete through the same checkpoint agree below it, and a read already ignores such a record at any other replica. So one of them suffices,
and the others must show only that they have nothing newer. An omission is evaluated like a void record. If no record remains, the gateway cannot tell an absent key
from a slow source, and probes again without omissions. That also keeps one replica that has silently lost a record from turning it into a 404.
A source that silently held an older version would no longer be outvoted; only the weekly comparison finds that.

A replica omits only what is not in its memory, so popular keys and absent keys, which the record filter knows, are answered as before.

To know that a key has not changed:

| Option | Result |
|---|---|
| The partition has no change above its checkpoint | Rejected. It would pass a read-only benchmark, and never hold in an archive whose checkpoints wait for 128 changes. |
| Search the change index | Rejected. It is ordered by version, and an iterator costs as much as the lookup. |
| A list of 32-bit hashes for each replica, in two generations | Chosen. A write appends 4 bytes, and only an uncached probe searches it. |

The rule passed 2,000 seeds of the register simulation and 2,000 of the whole-stack one, whose store reports three of four values as uncached. Four mutants cover it.

## Measurement

Five local nodes with 1.5 million replicas of 64 bytes each, 1,000 connections, on a 32-vCPU virtual machine under other load. **All five share one disk**, which ends at 35,000 to 45,000 reads a second.
Dropping the page cache of the index every 100 ms stands for an index that is too large to cache. 15 million replicas were not loaded.
Each cell is GET/s; disk reads and server CPU µs per GET. The builds differ only in `mayOmit`.

| Page cache | Without omissions, one run | With them, two runs |
|---|---|---|
| Dropped once, 10 s | 37,641; 0.63; 474 | 53,212; 0.53; 338 and 54,003; 0.41; 336 |
| Dropped every 100 ms, 5 s | 10,032; 3.53; 1,112 | 20,296; 1.96; 623 and 23,510; 1.91; 558 |
| Second row against the first | -73% | -62% and -56% |

The disk-bound rate doubles. The ratio improves less, because the small store gains too. On five disks the earlier runs reached 15,000 reads a second on each, which at 1.9 reads would allow
39,000 GET/s instead of 21,000. That is arithmetic, and the target of -25% is not shown.

Small cold objects gain nothing while plain copies are missing, because every primary then needs the record to find its fragment.
One pair of `uncached-reads` gave 13,625 ops/s at 1,043 µs for `20e8039`, and 16,044 at 929 µs with this and the other changes up to `1cb4e4e`.
