# The index reads of collection

**Problem.** With collection, a GET of `dense-rate` cost 3.0 disk reads instead of 1.45, and the p99 was 44 ms instead of 7.

**Method.** An uncommitted build recorded the stack of each uncached block and of each read-ahead of the index. It showed two readers.
The removal seeks each named blob. The commit that trashes the blob then seeks it again, and client writes share that commit. Each caused about half of the read-ahead.
Pebble takes seeks that are less than 256 KiB apart for a sequential scan. It soon reopens the table with `FADV_SEQUENTIAL`, and reads from that file are not
[polled](index-reads-without-a-thread.md): they block the processor that runs all requests.

Each change ran against its parent, alternately, three times, on an idle machine with 32 cores. The two pairs ran on different machines. Cells are medians and ranges.

| Build | Node CPU, µs per operation | p99, ms | p99 of the slowest operation | Disk reads per GET | KiB read per GET |
|---|---|---|---|---|---|
| Before | 1,055 (1,021 to 1,132) | 44.5 (39.4 to 44.5) | 88 (75 to 91) | 2.99 | 48 |
| **The listing of a removal fills the value cache** | 990 (946 to 1,089) | 35.1 (35.1 to 35.8) | 61 (60 to 63) | 2.73 | 42 |
| The same, as the parent of the next | 1,056 (1,050 to 1,068) | 39.9 (37.6 to 41.5) | 71 (66 to 80) | 2.71 | 42 |
| **Iterators use `readahead` on the polled file** | 981 (977 to 1,106) | 20.4 (19.7 to 24.2) | 40 (35 to 59) | 2.05 | 56 |

The ranges of the CPU time overlap, and those of the p99 and of the reads do not. The second change also lowered the hedges from 0.07 to 0.01 per operation.

**Costs.** The second change reads a third more bytes. An uncached scan of 100 MB on flash took 306 to 607 ms (median 358) instead of 245 to 375 (316),
in six runs each on a busy machine. Scans on hard disks were not timed. Compactions keep `FADV_SEQUENTIAL`.
The model's block cache has 2 MiB, so it may overstate the first gain: a full node more often still holds the block when the commit seeks it.

| Rejected, or not built | Reason |
|---|---|
| **Wrong guess:** no read-ahead for iterators | On 4 cores it saved no bytes (32 KiB per GET against 30), and the listings missed 3,914 blocks instead of 480. The garbage of one batch is dense enough for read-ahead. |
| **Wrong guess:** collection makes the nodes stop batching | They batched for 83% to 93% of the time, with or without the first change. |
| A raw system call for `CLOCK_BOOTTIME`, and fewer reads of `/proc/stat` | The clock is read about 12 times per operation, but neither showed in the profile of batching nodes. Not built. |

**What remains.** On 4 cores, compactions had 4% to 6% of the profile with collection and none without, because trashing rewrites an entry and adds to the removal log.
The surveys of new blobs miss as many blocks as the removals do, because a seek reads every level although the write buffer holds the entry.
