# A budget for hedges

Emulator figures are single runs of `benchmarks/harddisk.sh` on 32 cores with a load average of 30 to 150, so percentiles include waits for a processor.

## The problem

Hard disks and slow networks ask for opposite things. On hard disks a late cold range became 8 more reads, so a burst fed itself. With the delays of 240
machines, the hedge delay of twice the mean plus 6 deviations replaced only 0.25% of the calls, and hardly cut the tail.

Roofline of `burst`: 280 reads of 7.3 ms on 14 disks that are 30% busy drain in 0.2 s.

| Code | p99 of each second from the burst, ms | Hedged `blob.read` |
|---|---|---|
| 4d29c61c, already overloaded by its first seconds on empty caches | 3,981, 4,227, 4,129, and normal after 8 s | 10,527 |
| Budget, cancellation and the device's queue, measured only together | 193, 23, 21 | 366 |

## The design

One token bucket serves both cases. Its unit is the load of one operation, not one request: a budget of requests would let the cheap probes pay for
8 disk reads. The probe that returns the blob is charged for the reads that replace it. The round also waits for that probe, because the hedge of
another one could complete the quorum without it, and cause those reads free of charge.

Early hedges use only the first quarter of the bucket. Their delay rises with the debt, so the budget goes to the slowest requests without a percentile estimate.
They stop while the process uses over a third of its processors. That threshold is reasoned, not measured.

`BenchmarkCallDelays`, 3 seeds, virtual time, at dc1efd4d:

| Early hedges of | p99: all | Hot GET | Hot PUT | Cold PUT | Calls per operation |
|---|---|---|---|---|---|
| Nothing | 72.5 | 57.5 | 69.6 | 108 | 4.73 |
| Probes | 70.5 | 49.6 | 69.9 | 108 | 5.00 |
| And Accepts | 66.8 | 49.5 | 64.9 | 103 | 5.07 |
| And small puts (chosen) | 62.3 | 49.5 | 64.9 | 87 | 5.13 |

So under those delays the shorter tail costs 8% more calls. Hedged writes cost more later: with 3 minutes of background work counted, they
raised the calls from 6.2 to 6.8 per operation, a third of it inventories. Replies within 10 ms cause no hedge.

## Rejected, and wrong guesses

| Option | Result |
|---|---|
| Twice the budget for writes | 1.2 ms less at the p99. |
| A free replacement of every slow device | After a restart the mean latency is 0, so all devices appear slow. With 80% cold the mix had a p99 of 2.5 s for 5 s. A gateway also began with five fragment reads for each GET. Both were changed together, and the first second then had 15 to 66 ms. |
| Priority, tenant and cancellation in the frame header | Not built. The node derives the tenant from the key, and two trailing fields of `blob.read` carry the rest. The price is that a probe cannot be cancelled. |

## The burst follows the request rate

`rebuild` had a p99 of 181 to 254 ms, all from 2 s. With the kill and the removal 4 s apart, the kill cost nothing, and the removal all of it.
Its elections delay many requests at once, and every gateway then spends its whole bucket. For a gateway with one disk and 40 requests per second, 64 operations are
1.6 s of load, and the bucket of fragment reads held 512 of them. Single runs at 80% cold, at a load average of about 200:

| Code | Worst half second: `blob.read`; of them hedges | Busy share of the disks then | GET p99, ms |
|---|---|---|---|
| **Wrong guess:** repair begins with the 8 concurrent reads of an idle disk. Kept, because its test shows that wait | 1,498; 949 | 92% | 434 |
| A burst of the operations of 250 ms, and at least 16 hedges | 313; 187 | 53% | 196 |

A fragment read also got the 80 ms that a new process gives a plain copy. With both changes, `mix-degraded` at 80% cold costs 7.6 busy ms instead of 9.0.

On a quiet machine, three alternating runs of `rebuild` at 80% cold had a p99 of 336, 391 and 369 ms at 347e79db, and of 41, 41 and 46 ms at 602314a8, without errors.
The worst second had 140 ms instead of 489. That commit also finishes moves one after another, whose share of the gain was not separated.
