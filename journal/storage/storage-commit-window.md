# Small cold objects: index lookups and the commit window

Figures are from `benchmarks/run.sh` on a quiet 32-vCPU AMD EPYC guest, with `DURATION=3` or 4 and 20,000 or 30,000 keys.
Each is a single run, so differences under about 5% mean nothing. Such short runs include no garbage collection.

## Problem and roofline

A cold 4 KiB PUT is 17 calls and 17 commits (12 fragments, 5 records). A GET is 5 probes and 3 fragment reads. The mix
therefore makes about 9.5 calls and 3.7 commits per operation. At 10 µs for both ends of a well-batched call and 57 µs for a
grouped commit, that is about 300 µs, or 100,000 ops/s on 30 cores. We measured 885 µs.

The profile was flat: socket system calls 20%, scheduler 7%, blob reads 8% (half of it index lookups), applying frames 8% (half
of it the lookup of a previous blob that almost never exists), log writes and syncs 4%. A group held 12 batches, whose replies
went to 13 peers: one system call for each reply.

## What was tried

| `cold-mix` | ops/s | CPU µs | PUT p99 ms |
|---|---|---|---|
| `d152840` | 23,721 | 885 | 91 |
| Stamps instead of the lookup, new entries cached, one iterator for an inventory (`7095aeb`) | 25,331 | 827 | 107 |
| The same with a fixed window of 2 ms | 29,123 | 742 | 82 |
| The same with a fixed window of 5 ms | 31,521 | 701 | 74 |

**Wrong guess.** Syncs were 4% of the profile, so a window looked worth 2%. It gave 15 to 24%, and lowered the latency. The
profile does not attribute to a sync the kernel threads, the thread hand-offs, or the small socket writes that follow it.

A fixed window would add its length to every PUT of an idle cluster. One that grows with the arrival rate would slow a few
closed-loop clients although the CPU is idle (by calculation, 40% for 16 writers), so it was not built. The choice is a multiple
of the time that `runtime.Gosched` takes, which is the queue for the CPU itself.

A second series, in this order, on `a487984` or later. The machine became faster during it, so it ranks only roughly.

| `cold-mix` | ops/s | CPU µs |
|---|---|---|
| Factor 40 (4 ms); first run on the machine | 29,038 | 736 |
| The yield without a window | 31,050 | 686 |
| Factor 12 (about 2 ms), the choice | 33,958 | 652 |
| The same without stamps | 35,288 | 637 |
| The same without caching new entries | 35,718 | 627 |
| Factor 12 with 1,024 connections instead of 512 (p99 100 ms instead of 58) | 41,289 | 548 |

**Neither index change shows a gain by itself here.** Caching each new blob entry was removed. Stamps stay, because they lower
`BenchmarkCommit/grouped` from 41.7, 32.7 and 39.6 µs to 33.4, 34.9 and 31.1 µs (alternating, on a loaded machine). The shared
inventory iterator was not measured alone; one iterator for each blob was 3.5% of a profile with garbage collection.

## The steady state is much slower

With 100,000 keys and 25 s measured after 45 s of load, `4b3af2b` served **19,735 ops/s** at 1,122 µs, with a PUT p99 of 137 ms.
That run includes checkpoints, garbage collection and a larger index. Their shares were not profiled.

## Not built

| Candidate | Reason |
|---|---|
| Recycled segments | Zero padding already makes small syncs overwrites ([storage-log.md](storage-log.md)). |
| All 8 data fragments with the probes | Positions 5 to 7 hold no record, so they would scan all blobs of the key, trash included. It saves a round but no message. |
| A larger gateway cache | In this mix a version is read 3.6 times, through 14 gateways. |
| A cache of whole blobs at the coordinator | It would save at most 18% (estimated from the profile), and a miss costs 13 calls instead of 8. |
| Fragments inside the Accept | It saves 5 of 17 calls, but the record could be chosen before the write rule holds. |
