# Index reads are polled

**Problem.** On 14 machines with 70 million objects, an operation cost 1,900 to 2,100 µs. A node read 5,000 blocks of its index each second, about half from the disk.
In a trace of 4 s, `pread` held its goroutines for 6.4 s, and 2,578 calls lost their processor after a median of 1 ms. The holders of the block cache's read locks waited 21 s in all for a processor.

A blocking read leaves two bad choices. The ordinary scheduler wakes threads for each read, and spins. The [poller](single-poller.md) stops all requests during the read.

**Method.** 14 nodes with 4 threads and 4 million seeded objects shared an idle machine with 32 vCPUs and one disk. Four uniform GETs ran for each PUT, and the tables left the page cache every 2 s.
The variant [switched every 250 ms](limits-of-the-request-cost.md) (`benchmarks/uncached_series.sh` in `39dcd02d`). Cells are CPU µs for each operation, and the p99 in ms inside the gateway, in two runs of 18 s.

| Scheduler | A missing block | 4,500 ops/s | 6,720 ops/s | 8,000 ops/s |
|---|---|---|---|---|
| Ordinary | blocks | 2,622, 2,483; 14, 10 | 2,094, 2,046; 21, 18 | 1,867, 1,855; 121, 34 |
| Ordinary | is polled | 2,668, 2,482; 13, 8 | 2,206, 2,185; 20, 10 | 2,031, 1,966; 19, 30 |
| Poller | blocks | 1,560, 1,455; 35, 28 | 1,344, 1,318; 49, 46 | 1,447, 1,295; over 200, 67 |
| Poller | blocks after `entersyscallblock` | 1,849, 1,740; 21, 19 | 1,611, 1,539; 32, 29 | 1,667, 1,507; 46, 37 |
| **Poller** | **is polled (chosen)** | 1,289, 1,213; 16, 15 | 1,140, 1,062; 20, 16 | 1,365, 1,036; 188, 18 |
| Poller | is polled, and the lookup itself starts the read | 1,266, 1,207; 16, 15 | 1,118, 1,048; 16, 15 | 1,064, 1,022; 16, 22 |

The shared disk or the machine saturates at 8,000 to 10,000 ops/s, so the last column is erratic.

**The design.** `readahead` starts the read. The goroutine sleeps, and tries `RWF_NOWAIT` after each round of the poller, which wakes anyway. After 20 ms it blocks, so the watchdog still sees a hung disk.
At 480 ops/s per node that takes 0.53x the CPU time of the ordinary scheduler at the same p99, and 0.83x that of the poller at a third of its p99.
Reading the cached blocks on the lookup's goroutine, which every row does, gained up to 2% by itself.

| Rejected | Reason |
|---|---|
| The lookup starts the read | It gains 2%, but the call can wait for a hung disk, and the watchdog could not abandon it. |
| **Wrong guess:** release the processor at once, with `entersyscallblock` | It halved the p99 on a busy machine. On an idle one with the ordinary scheduler it gained nothing, and cost 10% to 23% more CPU time and up to 30% of the peak (`3bcdd0b1`). |
| AIO with `O_DIRECT` | It would stop filling the page cache, which serves half of the reads. |
| More shards in the block cache | Pebble derives their number from `GOMAXPROCS`. The locks have under 5% of the profile; their holders lacked a processor. |
| Fewer garbage collections | They have 4% of the profile, and the memory would come from the page cache. |
| Poll the reads of blobs too | Not built. The I/O scheduler would take the added time for a slow disk. |

**Limit.** A node that the governor counts as `congested` does not batch, and gains only the 2%. On separate machines, [batching lengthened the tail](batching-of-uncached-reads.md), so only sparse misses are now polled.
