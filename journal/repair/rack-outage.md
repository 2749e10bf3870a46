# The return of a rack

**Target.** A rack is down for an hour under load, and returns. The p99 stays within twice the healthy one, memory stays bounded, and listings are exact within 60 s.

**Scaling the hour.** 25,000 PUT/s on 240 nodes are 375,000 PUTs for each node and hour, so 5,625,000 for the 15 nodes of `benchmarks/run.sh rack-outage`.
That count has not been run. The runs below are single ones, on a 32-core machine at load averages of 50 to 770, so **their latencies rank nothing**.

| PUTs while down | Catch-up | Peak RSS of a node: healthy, afterwards | Of a daemon | Listing exact after | `ok` within | p99 of the first 10 to 12 s | Healthy p99 |
|---|---|---|---|---|---|---|---|
| 100,000 | unpaced | 139, 251 MiB | 64 MiB | 2.8 s | 12 s | 216 ms | 23 ms |
| 100,000 | pace of a scan | 135, 256 MiB | 64 MiB | 1.8 s | 12 s | 92 ms | 11 ms |
| 400,000 | unpaced | 147, 355 MiB | 66 MiB | 7.6 s | 14 s | 412 ms | 115 ms |
| 400,000 | pace of a scan | 140, 382 MiB | 73 MiB | 8.0 s | 27 s | 387 ms | 21 ms |
| 400,000 | pace of a rebalance | 140, 406 MiB | 69 MiB | 8.9 s | 41 s | 782 ms | 19 ms |

No request failed. While the rack was down, the p99 of these runs was at most 2.5 times the healthy one. After the return it missed the target in every run.

**Memory** grew with the count. In one heap profile after 100,000 PUTs, most of the 73 MB were the value cache, the index's write buffers and byte copies, and nothing
belonged to the outage's bookkeeping. Whether it levels off needs the full count.

**The likely cause of the latency.** The change index keeps the misplaced objects, so the daemon's job for changed keys repairs them. That job has only a byte
limit, and ignores the clients. Twelve daemons with 12 partitions each write to the three returned nodes: up to about 80,000 copies in one sample of 1.3 s.

**Tried, and not merged.** Each page and checkpoint of a cursor that revisits skipped objects waits for the pacer, and such partitions come last in a pass.
The paces of a scan and of a rebalance made the catch-up about two and three times as long. No gain in latency was visible through the noise, so only the cost is known.
The pacer also sees only the clients of its own node, and not the fan-in at the returned ones.
