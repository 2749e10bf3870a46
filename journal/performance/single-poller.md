# One poller, also at saturation

## Problem

The [governor](processor-governor.md) did nothing for the main figure. `dead-node` is a closed loop, so the closed-loop flag kept the ordinary
scheduler on. For each operation of the archive's mix at 104 connections, the nodes made 4.1 calls, 7.7 write and 13.8 read system calls, and
3.1 context switches. The kernel took 40% of their time; waking threads alone took about 14%. A write carried 1.5 messages.

Unless stated, figures are from 14 nodes with 2 threads each on an idle machine of 32 vCPUs. The variant was switched at run time, and
measured for 2 s on 30,000 keys, in two runs. They omit checkpoints and garbage collection. The same variant drifted by up to 25% within a run,
mostly in its last 10 s, so only large differences count. The harness is `benchmarks/variants.sh` in `255709a`.

## Options

128 connections. The busy limit is the time after which the standby suspends the poller.

| Variant | ops/s, thousands | CPU, µs per operation | p99 ms |
|---|---|---|---|
| Before: ordinary scheduler, 2 processors | 35.8, 39.0 | 558, 518 | 23, 27 |
| **Failed:** ordinary scheduler, 1 processor | 21.5, 24.8 | 543, 469 | 77, 70 |
| **Failed:** 2 pollers, no standby | 27.8, 31.3 | 523, 465 | 46, 29 |
| 1 poller and a standby, busy limit 1 ms | 26.9, 28.2 | 470, 424 | 26, 21 |
| ... busy limit 4 ms | 23.8, 23.1 | 456, 463 | 31, 33 |
| ... and 1 ms if no message has moved | 25.5, 26.9 | 434, 393 | 29, 26 |
| ... and the standby does not yield during a round | 25.5, 26.1 | 392, 381 | 30, 30 |
| ... **and a tick of 200 µs in place of 500 (chosen)** | 26.2, 28.8 | 408, 380 | 31, 25 |
| ... a tick of 1,000 µs | 20.7, 21.0 | 412, 392 | 33, 34 |
| ... the standby also polls after 0.7 ms | 26.8, 26.3 | 396, 399 | 22, 27 |
| ... timer slack of 750 µs in place of 250 | 22.0, 23.0 | 425, 395 | 32, 35 |

The gain comes from running everything on one thread, not from larger batches: the TCP segments per operation fell only from 9.6 to 8.7. The
presumed cause is the caches; the virtual machine has no hardware counters to show it. A standby that yields takes the poller's
goroutines from the global run queue, and so moved the work to the other thread up to once a millisecond.

**Wrong guess: the tick should grow with the load.** A closed loop has a fixed number of messages in flight, spread over 182 directed pairs.
A longer tick lowers the rate and leaves the batches as they are.

**Several pollers were removed.** On `hot-mix`, 6 pollers gave 90,100 and 92,500 ops/s at 195 and 187 µs, against 107,400 and 114,700 at 204 and 192.
A processor that sleeps steals no work.

## When to use it

One processor cannot carry the peak: at 256 connections it gave 32,200 and 35,600 ops/s at 407 and 344 µs, against 43,400 and 51,400 at 484 and 425.

A rule on CPU use alone was rejected by reasoning, not measured. In a closed loop, one node that batches among others that do not collects
all requests, saturates and stops batching. So a burst of repair would switch the cluster off for good. The number of requests in progress
at a gateway does not depend on the mode, and is about the same on every node. The policy batches a closed loop from 5 to 15 of them.
This is a trade: in that range the cluster gives up about a quarter of its throughput for a quarter less CPU per operation.

The final policy, once on a busy machine (`3181335`): it batched at 96 and 160 connections (471 and 372 to 424 µs), and not at 64, 256 and 384.
With the governor off, 96 connections took 574 µs. Its thresholds were not tuned further.

At 480 ops/s per node the change gains little. Two clusters side by side on one machine took 885 against 965 µs, and separate machines 2 to 5% less.
There the p99 of cold PUT was 76 and 70 ms against 65 and 71, with a busy limit of 3 ms. A light load therefore keeps the limit of 1 ms.
The sleeps are 6 to 10% of the profile at that rate. The rest is the same code running slower, presumably on cold caches.

## Rejected: reads wait for the next write

Only cold PUT is near the limit of 50 ms. So a probe and its reply waited until their connection had not been written for some time (`255709a`).

| Wait, connections | ops/s, thousands | CPU | Segments per operation | Median GET, ms |
|---|---|---|---|---|
| None, 192 | 29.7, 32.9 | 400, 343 | 7.9, 7.7 | 3.9, 3.6 |
| 2 ms, 192 | 25.8, 27.3 | 416, 376 | 6.8, 6.6 | 5.8, 5.5 |
| 4 ms, 256 | 27.9, 31.5 | 405, 327 | 5.7, 5.6 | 7.7, 7.0 |
| 8 ms, 384 | 25.1, 35.8 | 408, 322 | 5.2, 5.1 | 10.8, 8.7 |

A third fewer segments save at most 6% and double the latency of GET. Among 240 nodes no second message would arrive in time.

## Smaller changes

The profile is flat: socket writes 12%, reads 6%, TLS 6% and the scheduler 3% for calls between nodes. The gains below are shares of a profile
before the change. Each is below the noise of a run, and none was measured by itself.

| Change | Share |
|---|---|
| `recvfrom` and `sendto` in place of `read` and `write` | 2% in the file layer |
| Calls in a ring, and peers in an array, in place of maps | 1.9% |
| Tasks reuse the grown stacks of the handlers | 1% |
| Pooled requests and callbacks; one lock for a send; no buffer for a single TLS record | About 1% |

| Not kept | Reason |
|---|---|
| One flush at the end of each round | 7.6 in place of 7.8 writes per operation, and no less CPU. The yield before a write already has that effect |
| CUBIC in place of BBR | No difference on loopback, nor in two pairs of runs on separate machines |
| Fewer pure acknowledgments | They are 1.5 of 9.7 segments, and 1.3 with the kernel's retransmission timeout |
| No read that returns EAGAIN | About 1%. `TCP_INQ` reports a FIN, but as far as we know no reset, which a killed peer sends |
| Reply indexes with a generation count | A reply from a hung disk could outlive the count, and complete another call |
| Joining the periodic calls | They are about 15 a second, 5 of them announcements to 5 different nodes. Fewer would delay the detection of old disks |

## Why `hot-mix` uses 4.5 of 6 threads

The threads are runnable and wait for a vCPU. Five nodes and the generator have 35 threads on 32 vCPUs, and `schedstat` shows 36 to 40 µs in the
run queue for each operation, or 0.8 threads per node. With 8 threads that wait is 106 to 111 µs, and the rate falls to 91,000 to 97,000 ops/s.
With 4 the nodes use 3.7, and wait 9 µs. The committer takes 5% of the CPU time and the four readers 10%, so neither is the limit.
With 5 threads the rate was the same within the noise of a busy machine, so the default stays.
A trace also showed waits for the locks of the register client, which have since been split.

## Other checks

8 MiB cold GET on uniform keys, four alternating pairs of 2 s on a busy machine: 5,253, 7,959, 8,000 and 8,426 MiB/s, against 6,759, 7,436, 7,797 and 7,777
for `20e8039`. Both retransmit equally often.

One idle client, two alternating pairs on a busy machine, medians against `20e8039`: hot GET 0.84x and 0.99x, cold GET 0.80x and 0.91x, hot PUT 0.95x and 0.96x,
cold PUT 1.02x and 1.09x. The p99 was 12.3 and 11 ms against 6.3 and 6.5; the cause was not examined.

## A regression of LIST

`list-delimiter` had fallen to about two thirds of `20e8039` at 64 connections. Its 100,000 keys lie in one shard, so one node makes every scan.
That node used 2.7 of its 6 threads, against 4.3 in `20e8039` and 4.2 in `53894c7`, at about the same CPU time per page.

**Wrong guess: the hints.** A page made one `listing.scan` and two `register.status` calls in both versions, and read no record.
**Wrong guess: the governor alone.** It batched on the two replicas that confirm the ballot, but without it the rate was no higher.

The scans did not run in parallel. The executor wakes its next worker on the processor of the running job. By the runtime's source, an idle processor
sleeps 3 µs before it steals such a goroutine, and the timer slack stretches that to 250 µs, which exceeds a scan. No trace confirms this, but the
default slack and a yield each raised the rate. `53894c7` has the same slack, and the commit that exposed the effect was not found.

All runs took 2 or 3 s on a busy machine with data in memory. The rate of `20e8039` shows how much the machine varied.

| Variant, 64 connections | Pages per second, thousands |
|---|---|
| `20e8039` | 15.2 to 18.0; later 20.0 and 23.0 |
| Before | 9.5 to 11.6 |
| **Failed:** no governor | 5.9 to 10.1 |
| Timer slack of 50 µs; not kept, because other loads gain from 250 | 14.1 |
| Concurrent pages share a confirmation | 13.7 |
| **Failed:** the same, with a path hint for searches of the memtable | 9.6, 9.9; the searches kept their 13% of the profile |
| A yield before each scan | 17.7; later 18.7 |
| **The yield and the shared confirmation (chosen)** | 19.7; later 21.8 and 25.0 |

With the yield alone the replicas still batch. With shared confirmations they receive few calls, and the governor leaves them alone.

| Connections | Ratio to `20e8039` in alternating pairs |
|---|---|
| 64 | 1.08, 1.09 |
| 256 | 1.07, 1.19 |
| 16 | 0.79, 1.31, 1.67, 0.85. Not settled: `20e8039` ranged from 5,600 to 14,200, and the new code from 8,800 to 11,200 |

`KEYS=250000 listing-load`, three alternating pairs: 30,400, 44,300 and 45,100 PUT/s against 33,200, 38,800 and 42,000, with 3 to 18% more CPU per PUT.
The p99 was 178, 36 and 34 ms against 55, 31 and 26. Neither change affects a PUT.
