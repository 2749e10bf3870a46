# Sustained small-object load

**Problem.** Runs of 5 s served about 30,000 ops/s of `archive` at 679 µs of server CPU. The one long run had fallen to 16,000-18,000 ops/s,
and checkpoints and garbage collection were blamed.

*Idle machine* means a fresh virtual machine with 32 AMD EPYC vCPUs and one disk. *Side by side* means two clusters at the same time on
8 cores of a machine at a load average of 70 to 250. Two equal builds differed by 1.5% there. Each figure is one run unless it has an error.

## Where the CPU goes

`004b772` on the idle machine, `archive`, 256 connections, default settings:

| Keys, period | ops/s | µs | p99 of a cold PUT, ms |
|---|---|---|---|
| 10,000, 5 s, the first run on the machine | 24,830 | 848 | 73 |
| The same, as the tenth run | 32,851 | 653 | 41 |
| 100,000, the first 45 s | 25,010 | 846 | 88 |
| 100,000, the next 35 s | 22,624 | 951 | 89 |

Per operation in the last period:

| Source | Remote calls | Share of the nodes' CPU, without the transport |
|---|---|---|
| Clients: probes 2.6, fragment puts 0.66, fragment reads 0.59, accepts 0.54, updates 0.20, listing 0.15, resolves 0.07 | 4.8 | |
| Garbage collection, and the record reads of repair | about 0.11 | 0.5% in `fence`, up to 0.9% for applying the removals |
| Repair inventories | 0.03 | 0.4%, and 0.7% in the daemons |
| Checkpoints | 0.05 | 0.3% |

An operation also took 1.53 commits (1.49 in short runs), 0.22 syncs, 8.2 write and 14.7 read system calls, and 9.5 context switches of the machine.
Socket writes had 12%, switches and wake-ups 15%, log writes 9%, allocation 7%, the Go runtime's monitor thread 6.5% and index lookups 5%.

**Wrong guess.** Background jobs explain only about 4%, although the rate fell by a third for a few seconds around the time when all nodes collected their first
30 s of garbage. The first two rows differ by as much as short and long runs do. We attribute that to guest memory that the host maps at
its first use, which a growing page cache keeps touching: copies into it were 5% of the long run. We did not observe the host.

**`pprof` does not show the monitor thread.** `perf` does. It sleeps for 20 µs at a time while a process makes blocking system calls.

## The foreground

Commit f036ae6 draws a random combination of switches for each second of one load on the idle machine: 110 s of `archive`
at 384 connections, and 48 s of `hot-mix` at 1,280, with 100,000 keys and `trash-retention=10s`. The table is a regression with a time trend,
in percent, with one standard error. **Few effects exceed two errors.**

| Change | Archive CPU | Archive ops/s | Hot CPU | Hot ops/s | Kept |
|---|---|---|---|---|---|
| Flush RPC frames every 0.5 ms | -3.5 ± 3.0 | +0.5 ± 3.7 | -1.8 ± 3.3 | -1.2 ± 3.7 | Yes. A separate pair of `hot-mix` runs gave 202 and 188 µs |
| Every 1 ms | -2.4 ± 3.5 | -2.4 ± 4.4 | -1.9 ± 3.3 | -1.9 ± 3.6 | No |
| Every 2 ms | -1.4 ± 3.3 | -9.8 ± 4.1 | -6.8 ± 3.0 | +2.3 ± 3.3 | No |
| Align those ticks across processes | -1.5 ± 3.1 | +0.9 ± 3.8 | -4.6 ± 3.1 | +5.6 ± 3.4 | Yes |
| A commit window of 4 ms on every node | -1.2 ± 2.1 | +2.0 ± 2.7 | -3.9 ± 2.2 | +4.7 ± 2.4 | Yes. With flushes under 1 ms apart, archive CPU is -7.1 ± 2.6 |
| Timer slack of 250 µs | -3.4 ± 2.6 | +2.3 ± 3.2 | -4.2 ± 2.7 | +3.2 ± 3.0 | Yes. Context switches per operation fell from 7.1 to 5.6 |
| Slack of 1 ms, on the monitor thread only | -1.0 ± 2.6 | -0.8 ± 3.2 | -1.8 ± 2.7 | +1.3 ± 2.9 | No |
| No log padding while frames average over 32 KiB | -2.1 ± 2.2 | +1.9 ± 2.8 | -1.7 ± 2.5 | +0.7 ± 2.7 | Yes: it writes fewer bytes |
| 3 threads per node instead of 2 | +3.2 ± 2.6 | +8.8 ± 3.2 | | | No; `dev --max-threads 3` |
| 4 threads (hot: 8 instead of 6) | +12.8 ± 2.5 | +4.0 ± 3.1 | +4.9 ± 2.4 | -2.2 ± 2.6 | No |
| `runtime.entersyscallblock` around syncs | -2.6 ± 2.0 | +6.5 ± 2.6 | -2.5 ± 2.4 | +1.9 ± 2.7 | No: a private symbol, and a sync path that the crash tests do not run |
| Pin each node to some cores | -1.5 ± 2.1 | -1.0 ± 2.6 | -4.8 ± 2.7 | +8.8 ± 2.9 | No: it helps only `dev` |
| Cache new blob entries | +1.3 ± 2.1 | -2.3 ± 2.6 | +0.3 ± 2.6 | -0.8 ± 2.8 | No |
| Raw `preadv2` with `RWF_NOWAIT` | -1.3 ± 2.2 | -0.9 ± 2.7 | +2.8 ± 2.4 | -1.7 ± 2.5 | No |

Side by side, profile-guided optimization changed `archive` from 765 to 762 µs and `hot-mix` from 232 to 225. `GOGC=200` changed `archive` from
884 to 838 µs in an 8 s run, when the heap is still small, and allows half as much memory again. Neither was kept.

The timer slack does not delay a single client: side by side, its median GET was 2% to 8% faster in three pairs. It can delay the hand-over of a
processor whose thread waits for the disk, and uncached reads were not measured with it.

Both windows follow the CPU use of the machine. The queue of the process is no signal: it is short on every node but the bottleneck. Concurrency
and round-trip time are none either, because 64 writers on an idle machine show the same values.

**Wrong guess.** One short run with a 2 ms flush window, 4 threads and other switches gave 41,400 ops/s at a p99 of 51 ms, against 37,800 at 70 ms, and
both were committed. The regression reversed both. Halving the socket writes, from 5.7 to 3.1 per operation, saves far less than their share of the profile.

## The background

| Change | Side by side, before and after |
|---|---|
| A holder trashes a replaced blob on the coordinator's chosen record, with one request instead of 3 or 5. The job is paced, and commits at most 256 blobs at a time | `archive` at 1,000 ops/s, where batches are as small as in a large cluster: 4.13 and 3.03 probes per operation, 1,713 and 1,557 µs. The effect of the pacing on p99 was below the noise |
| The next three together | `hot-mix` with `trash-retention=5s`, after 50 s: 249 and 226 µs |
| Removals look up their index entries with one iterator | 4.5% and 1.1% of the profile |
| Compaction starts at 1/2 garbage instead of 1/3 while space is ample | 6,676 and 3,911 committed bytes per operation; 2.2% and 0.7% |
| Twice the slots in the value cache | 11.7% and 10.9% |

Any chosen record that excludes a blob is evidence, because no later record can reference the blob. A quorum read is also out of date by the time
of the commit. Parts are the exception, because an old record may predate their upload. Freeing the bytes is irreversible, and still reads a quorum.

Not built: skipping empty partitions in expiry, purge and cleanup. A pass is 3 or 5 calls for each of a node's 273 partitions per policy,
twice a day for expiry, and a purge needs the quorum as its proof.

## What remains

With trash and compaction running, and before the last three changes, the regression's runs averaged 27,800 ops/s at 762 µs on `archive` and 76,500 at 286 µs on
`hot-mix`. On `hot-mix` the index then takes a quarter of the CPU: an overwrite changes each replica's blob entry three times. On `archive`, GET kept a p99 of
39 ms, but a cold PUT had 169 ms, which points to the one disk that 14 logs and their compactions share.
