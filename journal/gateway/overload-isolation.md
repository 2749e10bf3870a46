# Overload: the test bed, the pieces, and what remains

## Problem

At three times the peak, refusals had a p99 of 1 s, and a quiet tenant one of 133 ms. Beside large transfers it waited for 3 to 6 s
([admission-pools.md](admission-pools.md)). The targets are 100 ms, twice the quiet tenant's p99 alone, and 85% of the peak as goodput.

"Busy" figures are single runs of 2 to 6 s on a machine with other work, at a raised priority. They vary by a factor of 2.
The run-time switches and the scripts of these runs are in `6437eef`, and the first prototype is `9303726`. The quiet tenant's figure is the p99 of its PUTs, in ms.

## The test bed

A request costs the generator 50 to 100 µs at 16,384 connections. A generator that falls behind sends as fast as it can, like a client without a backoff.
The gateway then delayed its refusals by 500 ms, which used up the connections and kept it behind. So the refusals' p99 of 1 s came from both sides.

| Busy, before the changes to refusals | Goodput | Refusal p99 | Start delay p99 |
|---|---|---|---|
| 12 nodes on 2 cores each; 7 generator cores, saturated | 72% | 655 | 639 |
| 5 nodes on 2 cores each, hot only, tmpfs, 6,000 connections | 37% | 1,393 | 971 |
| 12 nodes on 16 cores, tmpfs; 15 generator cores | 84% | 72 | 8 |

The cases now run 12 nodes, the fewest with a cold policy, on their own cores. `bench` also kept each refused write as pending, so its checks of a popular
key scanned ever more of them. It now requires that they have no effect. That change was not measured by itself.

## Large transfers

A piece had its own unloaded latency, which a probe of 250 ms could not measure. But nobody waits for one piece: only its effect on small requests matters.

| Option | Result |
|---|---|
| Give a piece its own latency times the headroom of small requests as its target, in the pool of slots | Written, and dropped without a run. The limit would double every 100 ms between samples that arrive 3 times per second |
| Raise the limit a little for each fast request, and cut it for each slow one | Not built. It holds a quantile, and a mix of hot and cold PUTs exceeds twice its mean too often without any piece |
| Pace below one piece for each gateway | Not built. It helps only where all gateways share one disk |
| **A pool of bytes, whose limit is the recent usage times the target over the recent latency** | Chosen. It is stable at any rate of samples |
| The same for a sole tenant | `archive-large`, four pairs, busy: 1 to 12% less p99 of small objects, at -8 to +7% throughput. Within the noise, so not kept |

Mistakes that the model tests found, with pieces of 400 ms:

- A probe of fixed length gave no baseline, and the transfers got 17% of the nodes. A probe now lasts until the pieces have ended.
- Bounding the first sample by the initial target of 5 ms left them at 45 to 66%. Without that bound they get 92 to 99%.
- On idle nodes each probe reset the limit, and the pieces that then waited caused the next probe. That cost 12%.
- A first baseline that waited behind a burst set the target too high in about 1% of the runs. A request must now precede the next piece by 10 ms, which leaves 2 of 1,500.
  Probing from 75% of the target, lowering the baselines after a probe that did not drain, and bounding the limit by the last sample did not help.

| Busy, 384 connections | MiB/s without the quiet tenant | With it | Quiet p99 |
|---|---|---|---|
| tmpfs | 3,771 | 2,688 | 85 |
| tmpfs, only GETs | 5,092 | 6,238 | 56 |

## Small requests

| Change | Gain by itself |
|---|---|
| The limit applies at once from 512 requests, not after 300 ms | In the model 512 instead of 1,024 requests reach the nodes. Not measured on a cluster |
| The delay of a refusal is proportional to the debt | Before, single seconds had a refusal p99 of 504 ms. After: 31 to 214 ms in 25 consecutive seconds, mostly below 90 |
| **Reverted:** a lowest target of 8 instead of 15 ms | Quiet p99 189, 230, 131, 201, 191 against 246, 324, 164, 146, 167. Within the noise, and a backlog at 70% of the peak drained slowly |
| The estimate rises as gradually as it falls | 109, 121, 154 against 131, 201, 191, at equal goodput. A fixed weight left modelled requests of 2.5 s with 75% of their throughput, so it follows the time |
| A backlog is refused only after 1 s | At 70% of the peak, with a second tenant and 16,384 connections, killing a node caused 121 refusals. A modelled stall of 450 ms causes none instead of 239. **On the cluster it did not suffice:** 338 of 485,000 requests were refused after the kill. With 512 connections to each gateway or fewer, none can be |
| **Failed:** `GOGC=800` and tmpfs | Quiet p99 48 against 55, at 12 slots |

## Result

An idle 32-vCPU guest, three alternating runs of 5 s after 5 s, with 20,000 keys and a peak measured after 3 s. `78e2464` includes other work on the request path.

| `overload` | Peak, ops/s | Goodput | Refusal p99 | Start delay p99 | Quiet p99 | Alone |
|---|---|---|---|---|---|---|
| `53894c7` | 28,300; 34,100; 33,600 | 59, 61, 68% | 733, 504, 47 | 352, 3, 5 | 238, 159, 168 | 3.3 to 4.7 |
| `78e2464` | 38,800; 39,900; 38,000 | 59, 62, 63% | 55, 75, 125 | 9, 4, 74 | 100, 106, 108 | 3.0 |

| `overload-large` | MiB/s | Quiet p50 | Quiet p99 | No-op p99 |
|---|---|---|---|---|
| `53894c7` | 2,861; 3,081; 1,391 | 207, 250, 1,614 | 490, 533, 4,358 | 24, 46, 27 |
| `78e2464` | 1,360; 1,656; 1,526 | 108, 58, 52 | 350, 373, 334 | 5, 8, 7 |

The busy machine gave 594 and 766 ms at 2,776 and 2,495 MiB/s before, and 142 and 103 ms at 2,168 and 2,043 MiB/s after, alternately.
So the isolation costs the transfers 20 to 50%. The idle guest's disk presumably slowed during the runs of `78e2464`; that was not confirmed.

`78e2464` had the lowest target of 8 ms. One busy run with 15 ms gave a goodput of 66%, a refusal p99 of 140 ms at a start delay of 90, and a quiet p99 of 143.

**The quiet tenant's target and the goodput are missed.**

## The bounds

**Goodput.** A refusal costs a node 40 to 50 µs. About 60% of that are its socket calls, which on loopback include the client's receive path.
A request costs 295 µs, so r is 0.14 to 0.17, and (1 - 3r) / (1 - r) bounds the goodput at 59 to 67%. 85% needs a refusal of 20 µs, which is less than its socket calls.

**The quiet tenant beside small requests.** Inside a node no queue knows tenants, so the quiet tenant gets the latency of the admitted load. Fewer slots do not reach the target either:

| Busy, 3x overload | Goodput | Quiet p50 | Quiet p99 |
|---|---|---|---|
| Adaptive, before the estimate was smoothed | 80% | 56 | 189 to 324 |
| 20 slots | 63% | 32 | 125 |
| 12 slots | 42% | 23 | 102; 55 in another run |
| 4 slots | 28% | 15 | 75 |
| No overload: 512 connections | 100% | 28 | 76 |
| No overload: 24 connections, 24 cores | 30% | 4 | 12 |

At 12 slots a node's threads waited in the kernel's run queue as long as they ran (3.0 and 2.8 s), because 12 nodes share 12 cores. A collection marked for 35 to 52 ms every
1.3 to 2.6 s. In a trace at the adaptive limit, 28 goroutines were runnable on average. A limit low enough for the target would also refuse a load of 70% of the peak.
The target therefore needs a priority that travels with each call, its own connection, and a processor that other work cannot hold. That was not built.

**The quiet tenant beside large transfers.** At the floor, 12 gateways have 12 extents with 144 MiB of copies in progress on the one disk, and a sync waits
for them: 72 ms at 2,000 MiB/s, and 360 ms at the 400 MiB/s to which that disk slows. On tmpfs the p99 is still 85 ms. Presumably hashing and encrypting
megabytes holds both processors of a node, during which Go does not poll the network; that was not traced.

## Small objects in `archive-large`

In this closed loop the p99 of the small objects is that of cold PUT, and follows the number of connections.

| Busy, 14 nodes | 96 connections: ops/s; small p99 | 192 |
|---|---|---|
| Disk | 16,500; 45 | 20,100; 68 |
| tmpfs | 21,300; 31 | 27,100; 52 |

At `415e81d`, with a faster request path, one busy sweep on the disk gave 27, 41, 44 and 52 ms at 64, 96, 128 and 192 connections, for 19,500 to 31,900 ops/s.
