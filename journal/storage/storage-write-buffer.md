# Storage: a hash table in place of Pebble's memtable

At 480 ops/s per node (14 nodes, 30,000 keys, 2 processors each), storage took 238 of 1,180 µs per operation. The largest parts were Pebble's `Get` (43),
inserts into its skip list (38) and `io_submit` (36). A node at that rate runs with cold processor caches, so each step of a skip list search is a miss: an insert costs several times
what it does in a tight loop. Each frame also wrote the applied state and a segment's counters, and the value cache dropped its entries whenever it grew.

All figures are from a 32-vCPU virtual machine at a load average of 60 to 300 from other work. Total CPU per operation varied from 780 to 1,200 µs for one binary, so the comparison uses shares of the profile.

## Options

| Option | Result |
|---|---|
| Collect frames, and insert them into the memtable before each iterator | Not built. A node opens iterators nearly as often as it writes frames, and a lookup still searches the skip list. |
| Sorted runs in memory | Not built. Either a seek searches many runs, or an iterator waits for a long merge. |
| A hash table of versions, and a B-tree of its keys (`80bfcce`) | Good at the ordinary rate, **worse at full rate**: 33 to 50 µs per replica against 31 to 43. |
| The hash table, and groups of keys that are sorted on demand | Chosen: 28 µs against 32 at 1.5 million replicas, in one simultaneous run. |

**Wrong guess:** that a tree with 8 bytes of each key in its nodes would rarely touch the keys. Those bytes end with the partition, so the last five comparisons of each insert missed the cache:
33 s of a profile in which the skip list had taken 32. A flush then walked the tree twice.

| Share of the node's CPU at 480 ops/s | Before | With the B-tree |
|---|---|---|
| Applying frames | 3.7% and 4.2% | 0.9% and 1.0% |
| `Get` | 4.9% and 3.4% | 1.5% and 1.6% |
| `ReadBlob` | 4.0% and 4.0% | 2.1% and 2.2% |

The value cache changed in the same commit and was not measured by itself. It now has four ways, keeps its entries when it grows, and takes flushed entries into free ways.
These key sets fit into memory. A lookup that reaches the tables still costs about 20 µs.

## What it costs

Under writes at full rate the process peaked at 708 MiB instead of 322, in a build whose memtables were outside the Go heap. With the active buffer limited to 32 MiB instead of 48, a build without cgo peaked at 511 MiB, where `518130e` had 278.
From 4.5 to 6 million replicas both designs peaked at 560 to 590 MiB.

## Back-to-back commits are still dear

`BenchmarkCommit/serial` takes 140 to 178 µs, against 129 to 181 before this change. In a paced commit on one processor, `io_submit` is 15%, a third of it the notification of the hypervisor.
30% is context switches. Go's monitor thread, which each system call that is not raw wakes, takes 20%, and waking it another 5%.

| Attempt | Result |
|---|---|
| No `Gosched` before a group unless batches have overlapped | 7.2 to 8.1 switches per paced commit, against 7.5 to 8.1. Dropped. |
| 2 ms between frames while the governor batches | 4,900 to 5,500 writes per node instead of 6,500 to 7,100; 866 and 955 µs per operation against 896 and 831. Dropped. |
| 4 ms | 3,400 writes and 771 µs in one run, but a p99 of cold PUT of 51 ms against 29. Dropped, because that p99 is the limit on separate machines. |

## Not built

- **One entry for a record and its small replica.** A blob's entry changes when it is stored, trashed and removed, and those steps are what the removal rules check. It needs a new layout of three packages and a migration of every entry.
  It would save one of the two index blocks of an uncached GET.
- **Less overhead for a 4 KiB cold object.** By arithmetic each fragment of 520 bytes has about 300 bytes in its frame and 180 in the index, and 96 bytes of each are the digests of all fragments.
  Keeping the fragment in the index would give about 2.3 times the object's size instead of 3.5. But the index writes each byte about 12 times, so every fragment would cost 6 kB more of compaction.
