# One admission controller

## Problem

The gateway had two limiters, a scheduler and a refusal budget, each with its own lock and maps ([adaptive-admission.md](adaptive-admission.md)).

- Transfers above 1 MiB bypassed the scheduler, so their queue stood in the nodes, where it delayed every tenant.
- A tenant was refused only behind 1,024 requests, so its admitted ones waited long. That is now 512.
- A client that stops reading keeps its buffers for up to 17 minutes. One tenant could hold three quarters of the memory for that long.
- One tenant that retried without a backoff delayed the refusals of all tenants by 500 ms.

## Design

One type, `pool`, has an account and a queue for each tenant. Requests, memory and slots are three pools under one mutex. The estimate of the
number of slots is unchanged, except that it keeps a latency for each size class.

### Charging large transfers

Only the last option was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Acquire slots between the writes to the client | The read-ahead runs while the transfer waits, so slots are held for no time and bound nothing |
| Hold slots for a quantum of 32 MiB | Slow clients hold slots. Crediting their time inflates the limit for everyone else |
| A byte rate that follows the latency of small requests | A second control loop, fed by about 14 samples per second and gateway |
| **Each span or extent holds slots while the nodes work on it** | Chosen. It needs the hook `blob.Throttle` |

The wait is in the transfer's own loop, not in the task of the piece. So a transfer has one waiter, and none outlives the request.

An extent of 8 MiB takes 33 slots, twice the floor. Two rules keep that from blocking small requests: a tenant below an equal share
never waits, and fewer than 16 claims are never congestion. Without the second, two transfers doubled the latency of a
modelled tenant on idle nodes (`TestFewLargePiecesDelayNoRequest`).

In the model, with 10 times the concurrency that the nodes serve, the quiet tenant's worst latency stays within 4 service times at 90% utilization.
**That fails for pieces that outlast the probe of 250 ms.** At 400 ms it was 3.2 s. Scaling the slot timeout with the unloaded latency
still left 2 of 8 runs at 1.9 and 3.1 s. The presumed cause is that a probe cannot drain the first burst, which then counts as unloaded. The test requires only the throughput there.

### Stalled clients

A shorter timeout would cut off slow clients while memory is plentiful. A smaller share for each tenant would idle memory. So a stalled
transfer is closed only while a tenant that holds less waits. In `TestStalledTransfersYieldOnlyToSmallerTenant` the second tenant gets 43% of the
memory; the share rule alone gives it 19%. An uploader that sends a byte every few seconds does not count as stalled, and is bounded only by its share.

## Measurements

`benchmarks/run.sh` on an idle 32-vCPU guest: three alternating runs of 6 s after 4 s of warm-up, `4b7b3b3` against `77a3b66`. Other changes to the request path
lie between those commits. The quiet tenant's p99 alone was 4 to 6 ms. **The targets, a refusal p99 of 100 ms and twice that quiet p99, are missed.**

| `overload` | Peak, ops/s | Goodput, ops/s | Share of the peak | Refusal p99, ms | Quiet p99, ms | RSS, MiB |
|---|---|---|---|---|---|---|
| Before | 38,500; 47,300; 46,700 | 27,700; 34,000; 31,300 | 72, 72, 67% | 1,409; 356; 713 | 150; 108; 121 | 282 to 300 |
| **Floor of 16 slots and 15 ms (kept)** | 48,700; 54,500; 52,800 | 29,700; 31,000; 29,000 | 61, 57, 55% | 954; 913; 1,204 | 137; 133; 141 | 313 to 338 |
| Floor of 8 slots and 8 ms | 55,500; 42,200; 51,800 | 22,200; 25,700; 22,300 | 40, 61, 43% | 1,393; 1,163; 1,442 | 101; 111; 131 | 308 to 322 |

A refusal's latency includes the generator's start delay, which these runs did not print. A no-op request had a p99 of 18 to 29 ms, so most of
it is presumably the generator's, at about 150,000 requests per second. With 5 nodes on 4 cores and the generator on others (busy machine, single runs), it kept up:

| 5 nodes | Offered, ops/s | Goodput | Refusal p99, ms | Quiet p50 and p99, ms |
|---|---|---|---|---|
| Before | 29,900 | 7,571 | 36 | 54 and 148 |
| 16 slots, 15 ms | 38,000 | 7,557 | 90 | 58 and 164 |
| 8 slots, 8 ms | 36,000 | 6,935 | 43 | 32 and 92 |
| 4 slots, 4 ms | 28,500 | 6,337 | 37 | 22 and 70 |

**Wrong guess: that the shorter queue, or a lower floor, would reach the targets.** The processors stay saturated, so the quiet tenant waits in the run queues.
By the profile of those runs refusals take roughly 30% of a node's CPU, mostly in socket calls. If a refusal costs r times a request, the goodput at three times the peak is at most
(1 - 3r) / (1 - r). At r = 0.15 that is 65%, and 85% needs r below 0.07. Each speed-up of the request path raises r. Refusing before the signature is verified removes
about 3% of the CPU by the profile; it was not measured by itself.

| `overload-large` | MiB/s | Refusals | Quiet p99, s | RSS, MiB |
|---|---|---|---|---|
| Before | 517; 1,086; 822 | 232; 0; 127 | 13.9; 1.3; 12.6 | 1,067 to 1,113 |
| After | 1,602; 2,227; 1,446 | 0 | 4.0; 2.9; 5.6 | 589 to 650 |

With 5 hot nodes on 4 cores and 160 connections (busy machine, single runs), the quiet p99 fell from 3,424 to 412 ms, and the transfers rose from 91 to 148 per second.

On 14 nodes the quiet tenant still waits for seconds. The cause was not profiled. All nodes share one disk there, so pieces probably outlast the probe, and the timeouts of 1 s and 5 s
then start work above the limit. Next: extend a probe until the slots have drained, exempt pieces from both timeouts, and let a tenant below its share pass the queues of the nodes.

## The gateway's own cost

At 480 ops/s per node on a busy machine, `s3` with `sigv4` took 41 µs of 1,097 µs per operation, spread over many functions:
17 for authentication, 7 for allocating the call and its ID, and no other above 3. The same code takes under 4 µs in a loop, so most of it is presumably cache misses.
The default CRC64NVME took 7 µs for a PUT of 21 KiB (4 profile samples), beside 37 µs of MD5, and nothing for a GET. It stays.

| Change | Before | After |
|---|---|---|
| Formatted headers in one buffer, a direct HTTP date, routing by an index (`BenchmarkGetHeaders`, three alternating runs) | 1,262 to 1,704 ns, 5 allocations | 844 to 1,221 ns, 2 allocations |
| A cached timestamp, and no sorting of an empty query (`BenchmarkVerify`) | 1,961 to 2,303 ns | 1,853 to 2,071 ns; within the noise |
| One lookup of the bucket's rules for each request, not one for each decision | Not measured by itself | |

Pooling the call would save its 1.4 KiB. It was not done: the call holds the authorizer, so any use after the request would be decided under
another requester's identity.
