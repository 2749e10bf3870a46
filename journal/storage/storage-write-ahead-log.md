# Storage: a write-ahead log in front of the segments

Three problems met in the log. At a node's ordinary rate a commit cost 530 µs of CPU and 13 context switches, because two blocking system calls each moved
the processor to another thread. A node that lost power on a full filesystem often could not start, because writers that outran the estimate of the free space had used up
the space behind the active segment. And the empty frame that vouched for the last batch shared its sector ([storage-data-loss.md](storage-data-loss.md)).

All figures are from a 32-vCPU virtual machine at a load average of 40 to 190 from other work, in alternating runs. They rank the options; they are not rooflines.

## Where direct writes go

| Option | Result |
|---|---|
| Write the segments directly, and recycle them | Not built. A growing store has none to recycle, so it must write zeros first. A new blob would not be in the page cache for its first read. Padding makes half of a segment of single 4 KiB blobs garbage. |
| A ring, and a buffered write to the segment in each commit | Not built. That write can block on the filesystem's journal, and needs free space. |
| A ring, with the segments written behind it from memory | Chosen. The segment format stays, so the upgrade only adds a file. |
| One ring for all devices of a node | Not built. A disk would no longer hold all that it has acknowledged ([storage-io-scheduler.md](storage-io-scheduler.md)). |

## How they are submitted

`BenchmarkPaced/commit`: one 4 KiB blob every 2 ms. CPU µs of three runs, with about 50 for the pause, and context switches.

| | 1 processor | 4 processors |
|---|---|---|
| Before: `pwrite` and `fdatasync` | 350, 338, 337; 9.1 | 533, 535, 524; 13.5 |
| The ring, direct but blocking | 391, 421, 406; 10.4 | 543, 585, 441; 13.4 |
| The ring with AIO (chosen) | 241, 250, 240; 4.2 | 348, 396, 321; 7.8 |
| The same with a raw `io_submit` | 195, 170, 179; 2.2 | 307, 269, 274; 6.1 |

Direct I/O alone gains nothing. The raw call saves the wake-up of Go's monitor thread, another 60 to 70 µs, and was rejected: `io_submit` updates the modification time
through the journal and waits for a slot in the disk's queue, and a raw call that hangs stops the garbage collector, so one hung disk would stop the node.
The remaining switches at 4 processors are idle processors that `Signal` and the commit window's `Gosched` wake (from reading the code).

Cached reads do use raw calls, because `cachestat` can rule out the disk first. `BenchmarkPaced/read` went from 104, 113, 119 µs and 3.0 switches to 71, 65, 91 µs and 1.1,
of which the pause is 45. In a tight loop the second system call costs 0.4 µs: 3.2 instead of 2.8.

## What it costs

| `BenchmarkCommit`, 4 processors, CPU µs per batch | Before | After |
|---|---|---|
| `serial`: 4 KiB, back to back | 124, 116, 134 | **185, 176, 182** |
| `grouped`: 64 of 4 KiB in flight (ring limit of 512 KiB) | 31, 28, 33 | 33, 31, 31 |
| `eight`: 8 of 24 KiB in flight | 96, 81, 80 | 79, 98, 75 |
| `medium`: 256 KiB, when frames up to 512 KiB took the ring | 444, 490, 431 | **679, 643, 636** |
| `medium` with the limit at 128 KiB (chosen) | 470, 478, 498 | 485, 546, 461 |
| `BenchmarkChurn` | 26, 27, 25 | 26, 26, 27 |

**Wrong guess:** that AIO would win everywhere. A writer that never pauses stays in its system call, so the monitor thread backs off and the old path paid for no hand-off.
With AIO the process is idle during each write, and each submission wakes the monitor thread (21% of the profile). Such a commit also takes 80 to 160 µs longer.

Frames in the ring are written twice. On a loop device, 3,000 serial commits made 3,044 writes of 41 MiB before, zero padding included, and 3,115 of 55 MiB after.

Five nodes with this change alone, 4 s per run:

| | Before | After |
|---|---|---|
| `archive` at 2,400 ops/s, server CPU µs | 1,298, 1,391, 1,357 | 1,303, 1,207, 1,192 |
| `mix` at 128 connections, server CPU µs | 358, 375, 351 | 374, 324, 316 |
| One client's PUT, median ms | 2.40, 2.35, 2.56 | 2.54, 2.61, 2.32 |
| The same, PUTs per second | 368, 377, 319 | 314, 304, 313 |

The last row is worse, through its tail. It needs a quiet machine to tell from noise.

## Full filesystem

The rule is that a start and a commit write only into the ring, and everything else is written behind it and may wait. Ordinary batches get half of the ring, whatever
the estimate of the free space says, which removes the cause of the failed starts. It replaces the headroom of the active segment, its move at each rotation, and the zero padding.

The ring alone is about 900 commits, and a delete frees nothing until the trash is emptied. So the background writes need space too:

| Option | Result |
|---|---|
| A pool of preallocated files, renamed into use | Not built. Pebble's tables must have their exact size, so the space would pass through the filesystem anyway. |
| Pebble on a filesystem in memory | Not built. It frees no segment, because only a durable flush does. |
| One file that shrinks by 1 MiB when a write lacks space | Chosen. Another program can win the released space, which was why [a ballast file](storage-full-filesystem.md) was dropped. But now no start depends on it. |

Pebble still writes a manifest while it opens, and waits for a due compaction, so its deferred writes and the scheduler stay. So does the catalog file's allocation.

Five nodes, each on its own 400 MiB ext4, were filled under load, shut down without a flush, filled again and started, twice. They served after 1.3 and 1.1 s with 0 bytes free.
All 3,026 objects were read and deleted without a retry, and writes resumed. 20e8039 passed this run too: its 16 writers were too few.
It fails `TestStartAfterPowerLossUnderLoadOnFullFilesystem`, in which 2 MB are admitted before the first write lacks space. The failure on real machines was not repeated, so that cause is inferred.

The test on ext4 also found that an index that closed with deferred writes leaked their descriptors, so the filesystem could not be unmounted.
