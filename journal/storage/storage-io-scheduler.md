# Storage: priorities, large frames, and one log for each device

On disks capped at 200 IOPS, background work made most of the writes, and nothing on a device knew who was waiting. All figures are from a 32-vCPU virtual machine under heavy load from other work.

## The scheduler

| Option | Result |
|---|---|
| The kernel's I/O priorities | Not built. They belong to threads, and only some of its schedulers apply them. |
| Reorder the commit queue | Not possible. Removals and seals rely on the order of batches. |
| A target relative to the unloaded latency | Not built. A disk that always has background work never shows that latency. |
| Concurrency by the clients' latency, then pauses by their utilization | Chosen. Flash stays below 2 ms and gets up to 8 operations. A hard disk gets one, so a client waits for at most one. |

`TestSchedulerSharesDiskByPriority` checks the shares on simulated disks. The scheduler was not measured on a real hard disk. A node that is short of CPU also sees latencies above 2 ms, and then slows its background work.

A background batch cannot be passed, but it can wait. It starts no frame until 20 or 200 ms after the last batch of a client, so it normally shares the next one's write, and an idle device delays nothing.
The adoption of a checkpoint first had the priority of maintenance too, although an election waits for it.

14 nodes, each on a loop device in memory capped at 200 IOPS, at 20 ops/s per disk, in one simultaneous run of 30 s after 30 s. It includes all other changes up to `4b7b3b3`, and the audit was not forced.

| | Writes per operation | Flushes | p99 of hot and cold PUT |
|---|---|---|---|
| 20e8039 | 2.46 | 2.47 | 17 and 42 ms |
| `4b7b3b3` | 1.63 | 1.65 | 8 and 10 ms |

## Large frames

A frame above 128 KiB went to its segment with a blocking sync, and the commits behind it waited for the filesystem's journal. Now frames of up to 2 MiB take the ring, without a copy, while they stay below 32 MiB/s.
14 nodes at 192 connections with 1% of objects of 1 to 4 MiB, two runs of 8 s each:

| | Blocking frames, and their mean time | Highest p99, large objects included |
|---|---|---|
| Before | 4,029 and 4,166; 5 and 4 ms | 73 and 57 ms |
| With the budget (chosen) | 12 and 2 | 67 and 63 ms |
| Also a ring of 32 MiB | 7 and 0 | 67 and 68 ms |

**Wrong guess:** that the ring would overflow, and that these frames set the p99. Neither showed in runs this short, which end before the virtual disk slows.
`BenchmarkCommit/medium`, which mixes both paths, takes 529 to 570 µs instead of 475 to 511.

## One log for a node

`BenchmarkLogsPerNode` sends random commits of 4 KiB to 24 devices, or to one that stands for a shared log. All are on one virtual disk. Go's timers group arrivals by the millisecond, which favours the shared log.

| Commits per second | CPU µs and writes per commit, one log | 24 logs |
|---|---|---|
| 600 | 173 to 177; 0.54 to 0.59 | 191 to 218; 0.99 |
| 6,000 | 43 to 46; 0.15 to 0.22 | 55 to 65; 0.81 to 0.86 |

An earlier run gave 165 against 88 to 123 µs in the first row, so the difference in CPU is within the noise. A log on flash would also take about 8 ms from each commit of a hard disk, and most of its writes.
It is not built. A disk would no longer hold what it has acknowledged, the flash would be a single point of failure for 24 disks, and at 20 ops/s a disk makes 33 writes a second of its 200.

## Starting with many blob files

`BenchmarkOpenWithBlobFiles`, 300,000 files on a freshly mounted ext4: 18 µs and 0.013 disk reads for each. A disk of 16 TB with replicas of 4 MiB takes 70 s and 50,000 reads, and four times that with fragments of 1 MiB.
Devices open concurrently, but 24 such disks need 25 CPU minutes. Listing the directories would be cheaper and would miss a truncated file, so `Open` still calls `stat`.
Checking in the background needs a way to report a loss while the device runs.
