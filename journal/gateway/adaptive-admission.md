# Adaptive admission

At three times the peak there were almost no 503s, and a quiet tenant had a p99 of 416 ms. A gateway admitted 3,072 requests of
one tenant, so the overload queued inside the nodes, where tenants are not told apart.

All figures are single runs. "Shared" is 8 cores of a busy machine; "idle" is a 32-vCPU guest. The generator runs on the same cores.

## The signal

These were rejected by reasoning, not by measurement.

| Signal | Why not |
|---|---|
| A fixed target latency | It throttles hard disks, whose unloaded latency is above any target that suits flash |
| A multiple of the minimum latency | One cache hit makes every disk read look like queueing |
| The lowest latency of a recent window | Under a lasting overload every window is loaded, so the baseline rises without bound |
| The scheduling delay of the process | It misses saturated disks, and the nodes behind a separate gateway |

The choice follows TCP BBR: the limit is the throughput times twice the unloaded latency, which a short probe measures again.
Gateways share the nodes, so the probes are aligned to Unix time.

Batching makes this store faster the more it queues: 13,300 ops/s at 8,192 connections against 6,700 at 128 (shared). Any limit
therefore costs throughput, so a sole tenant with up to 1,024 requests at a gateway is not limited.

## Three times the peak

The quiet p99 is that of its PUTs. A refusal's latency includes the generator's start delay.

| Machine, nodes | Variant | Goodput | Quiet p99, ms | Refusal p50 and p99, ms |
|---|---|---|---|---|
| Shared, 14 | No adaptive limit, 8,192 connections | 200% | 1,679 | None |
| Shared, 14 | Floor 12, 16,384 connections | 103% | 305 | Generator behind |
| Shared, 14 | **Floor 16 (chosen)** | 125% | 309 | Generator behind |
| Shared, 14 | Floor 24 | 124% | 401 | Generator behind |
| Shared, 5 | Floor 16, no refusal budget, 2 ms flush window | 103% | 116 | 5 and 62 |
| Shared, 5 | Floor 8, budget 4, 2 ms flush window | 85% | 87 | 4 and 111 |
| Shared, 5 | Floor 12, budget 4 | 65% | 164 | 504 and 1,028 |
| Shared, 5 | **Floor 16, budget 8 (chosen)** | 76% | 151 | 13 and 293 |
| Idle, 14 | Floor 16 (`48174a6`); the generator offered only 1.7 times the peak | 115% | 209 | Generator behind |
| Idle, 14 | The same with floor 8 | 86% | 91 | Generator behind |
| Idle, 14 | Floor 12, budget 4 (`7e144bf`), 12 generator threads, contended host | 66% | 211 | 222 and 905 |

No variant has both 85% goodput and the peak's PUT p99 of 35 to 55 ms. A refusal costs the server about 30 µs, and the generator
took 6 cores to offer 98,000 requests per second. Refusals probably also lengthen the probed latency, because they share the two
threads of a node with its replica.

## Mistakes

- A latency first counted as unloaded if the gateway was unloaded at its start and end. The model test then sometimes
  stayed unlimited for good: requests had waited behind the burst of the other gateway, and a probe of 250 ms cannot drain 2 s of queue.
  Requiring an unloaded gateway throughout left 3% of the runs failing, and a second round trip to confirm a rise left 2%.
  The last cause was that requests whose slots had expired no longer counted as load. 400 runs now pass.
- The limit was lifted whenever the demand dipped. In the first idle run the quiet p99 per second rose from 82 to 229 ms. With
  the limit kept for 10 s, the last run shows no such rise.
- Refusing a request after 8 s without a slot refused 596 requests of a modelled closed loop on nodes with 2.5 s of latency.
  An overdue request now starts.

## Large objects

One gateway of 5 nodes, shared, in a closed loop without backoff. The gateway's read cache arrived between the first two rows, so only
ratios compare. Goodput at 4,000 connections is relative to 512.

| Variant | Refusals at 512 GETs of 8 MiB | 4,000 GETs of 1 MiB: goodput, peak RSS | Of 8 MiB |
|---|---|---|---|
| Read, then reserve; wait 500 ms | 615 | 41%, 1,601 MiB | 98%, 945 MiB |
| Reserve, then read; wait 20 s | 0 | 26%, 228 MiB | 60%, 1,079 MiB |
| With a budget of 4 refusals for each request | 0 | 65% | 89% |
| With a budget of 8 (chosen) | Not run | 56%, 265 MiB | Not run |

230 concurrent PUTs of 8 MiB raised that node to 2,078 MiB, with 1,536 MiB admitted. In two runs 5 and 16 of them got `SlowDown`;
the examined ones had overflowed the transport's 128 MiB for one peer.
