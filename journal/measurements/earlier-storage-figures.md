# Storage figures of earlier commits

These figures are from the third release or earlier. [storage.md](../../docs/storage.md#performance) lists the benchmarks.

## Density

`go test ./internal/storage -run '^$' -bench Density -benchtime 1x -timeout 0 -density-objects 15000000` stores 64-byte replicas with entries of a node's sizes, in 800 partitions, from 4 goroutines.
This is one run of `518130e` with `CGO_ENABLED=0` on 8 cores of a 32-vCPU AMD EPYC virtual machine, on tmpfs. Writes include all compaction, over the last 1.5 million. A read is a uniformly chosen record and its blob.
[scaling.md](../../docs/scaling.md#density) measures whole nodes on disks.

| Replicas | 1.5 million | 6 million | 15 million |
|---|---|---|---|
| Writes per second; CPU µs each | 85,700; 35 | 63,800; 53 | 56,700; 61 |
| Bytes written per replica | 1,670 | 2,740 | 3,260 |
| Reads per second; CPU µs each | 58,000; 58 | 46,000; 75 | 41,500; 84 |
| File reads per read | 1.9 | 2.0 | 2.0 |
| Disk bytes per replica | 239 | 230 | 229 |
| Peak resident MiB | 278 | 411 | 546 |

With the write buffer, one run to 1.5 million took 28 µs per write and peaked at 511 MiB. From 6 million on, reads took 65 to 98 µs. `Open` took 0.3 s at 15 million.

## Churn

At `27de150`, five nodes on 8 shared cores and ext4 ran the 4 KiB `mix` on 50,000 keys for 5 minutes at full rate (17,300 ops/s, 256 connections), with `trash-retention=10s`.
They stored 13 GiB of replicas, and after the first 75 s used 2.6 to 3.8 GiB, including replaced blobs that garbage collection had not yet deleted. The p99.9 was 100 ms, the maximum 224 ms, and every answer was right.

## Commits and reads at an ordinary rate

`GOMAXPROCS=N go test ./internal/storage -run '^$' -bench Paced -benchtime 800x` commits or reads one 4 KiB blob every 2 ms. These are medians of three runs on a 32-vCPU AMD EPYC virtual machine with ext4, at a load average of 60 to 190 from other work.
The CPU time is that of the process, and includes about 50 µs and one context switch for the pause.

| Operation | CPU µs | Context switches |
|---|---|---|
| Commit, 1 processor | 241 | 4.2 |
| Commit, 4 processors | 348 | 7.8 |
| Cached read, 4 processors | 71 | 1.1 |

## Single operations

Single runs of `go test ./internal/storage -run '^$' -bench NAME -benchtime COUNT` on a 32-core AMD EPYC virtual machine with ext4, at a load average of 50 to 230 from other work. Expect 15% of noise.
Times are process CPU time, with the compaction that ran meanwhile. A batch sets a 250-byte record and a change key, deletes a change key and stores a blob. All reads hit the page cache.

| Benchmark, count | Result |
|---|---|
| `Commit/grouped`, 100000x: 64 batches in flight, 4 KiB blobs | 33 µs per batch |
| `Commit/serial`, 3000x: one write per batch | 180 µs with 4 processors; a bare write and sync takes 80 µs |
| `CachedReads`, 1x: 10,000 objects | `Get` 0.9 µs, or 0.1 µs for an absent record; 4 KiB `ReadBlob` 3.2 µs |
| `LargeBlob`, 200x: 4 MiB, 8 writers | 554 MB/s and 3.5 ms per blob; plain synced files reach 618 MB/s at 20 ms |
| `IdleDevice`, 1x | 1.3 MiB resident, 10 MiB of disk, 12 goroutines, under 10 µs per second |
| `Overwrites`, 1x, on tmpfs: one replica's reads and writes of 60,000 Zipf keys, with checkpoints and trash | 14 µs per operation |
| `Churn`, 1200000x: 256 writers replace 4 KiB blobs at full rate | 41 µs and 5.0 kB written per blob, at most 2.6 disk bytes per live byte, p99 21 ms, maximum 131 ms |
