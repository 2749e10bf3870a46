# Recovery from overload on 1,000 nodes

## Problem

With 125 nodes and their daemons on each of 8 machines of 8 cores, the first load opened about 900,000 TLS connections. Nodes were
marked down, the cluster served 47 of 500 operations per second, and it had not recovered after 4 minutes.
[first-release-scaling.md](../measurements/first-release-scaling.md#1000-nodes) has the resulting figures. Every figure here is one run unless it lists several.

100 nodes with their daemons, confined to one local core, showed the same failure. Their request rates showed these loops:

| Loop | Evidence | Change |
|---|---|---|
| Handshakes time out together, and each is repeated every 10 to 500 ms. | `handshake: context deadline exceeded` in the logs | 8 dials and 32 inbound handshakes at a time |
| A peer without a round-trip sample is suspected after 150 ms. Callers abandon the call, repeat it, and start elections. | 460 `register.observe` per second for 4 PUT/s | The round trip of all peers is a floor for each |
| A heartbeat with a late reply makes the node try another controller, so the leader gets one in three. | From the code; the controllers got 65 heartbeats a second from 100 nodes | The next heartbeat goes to all controllers |
| Mark-downs start scans, which go on after the nodes have returned. Each change of liveness also samples every affected partition again. | 10 `register.scan` per second and node | A longer timeout when many nodes are late; scans end with their fault; only newly down devices are sampled |
| Nodes count as down until their first start, so a new cluster begins with scans. | 1,325 scanning partitions in an empty cluster | No scan for a device that never started, until `repair-after` |
| Every scan opens a bulk connection, even for an empty reply. | From the code | The lane opens at the first frame above 64 KiB |

## Results on the 8 machines

| Build | First load | Removal of 8 nodes (10,522 moves) | Restart of all processes (917,000 replicas) |
|---|---|---|---|
| Before | 47 of 500 per second; no recovery | Half done after 4 minutes | Not run |
| The table above, without the inbound limit | 340 of 1,000 per second, 73 errors, 7 mark-downs in all; it recovered | 102 s | Not run |
| Also the inbound limit and cheaper epochs | 440 of 500, 11 errors, 8 mark-downs in all | 36 s, under 300 per second without errors | 44% after 123 s, slowing, with mark-downs; stopped |
| Also the recovery window and the delayed sweep | | | All after 132 s |

**Inbound handshakes.** With only dials limited, one node applied no epoch for over a minute while its handshakes timed out.
The presumed cause is that it held a popular key, so that all 1,000 gateways dialed it at once.

**Epochs.** During moves, `Ring.Apply` took 25% of a node's CPU time and 60% of a daemon's, because 4,096 scattered changes touch every chunk of 128 partitions.

| Change | Gain by itself |
|---|---|
| Chunks of 16, sparse next lists, and shared current lists | `BenchmarkApplyEpoch`: 10.5 to 12.0 ms and 17.7 MB before, 5.2 to 7.0 ms and 4.0 MB after |
| Deltas omit what the previous placement says | By calculation, 26 instead of 105 bytes to start a cold move |
| 3 ms per node between epochs | 10 epochs instead of 83 for the same moves |
| A filter on the local device in `register.list_work` | None: 21% of a node's CPU time before, 20% after. Walking the joint placements was the cost. |
| A cache of the local placements, in its place | Not profiled again |

**Power loss.** A recovery needs the status of every voter within 2 s, and each node ran 64 at once. A node served 12 status requests for each activation,
and 9 failing probes a second from the sweep that follows a restart. Each timeout now lowers the concurrency by one, and the sweep waits for the recovery.
Once the connections were open, an activation cost 1.3 status requests. The first 80 s did not improve, because the connections were still opening.

## Pings

At 240 machines an operation took 72 TCP segments, against 38 at 30. A connection is pinged after 50 ms of silence during a call. With few peers,
replies to other calls end that silence. With many, every slow call pays for a ping and a pong. The delay now grows while a process sends over 8 pings a second.

100 local nodes on 8 cores, `mix` in a closed loop through 1,000 connections, three alternating runs of 60,000 operations:

| Per operation | Without the limit | With it |
|---|---|---|
| Pings | 5.6, 4.1, 4.0 | 0.4, 0.3, 0.6 |
| Requests | 10.7, 9.5, 9.4 | 9.3, 7.0, 10.6 |
| TCP segments | 46, 40, 39 | 32, 23, 36 |
| CPU ms | 3.2, 2.7, 2.6 | 2.2, 1.7, 3.1 |

Segments per request fell from 4.2 to 3.4. Other work shared the machine, so the CPU ranges overlap and prove no gain.

## What gained nothing, or was not shown

- **Wrong guess: the cryptography.** A connection with one call costs 0.88, 1.03 and 1.14 ms with X25519, and 0.85, 0.99 and 1.11 ms with P-256. X25519 stays.
  Session resumption was not built: it cannot help a first contact, and its keys would have to survive a power loss.
- **Limits on dials and pings alone** left the local cluster overloaded, with 132 mark-downs. So did a first rule for many late nodes, which counted only
  those that were late at one instant. It now counts all that were late recently.
- **The gain of each transport limit is not separated.** On one core, of which about half goes to idle work, no build wrote its 1,000 objects within the client's timeouts. The old one had
  83 and 125 mark-downs and ended degraded or critical. The new one had 1, 3 and 5, and ended healthy. Without the shared round trip it had 0, and without
  the handshake limits 3. On two cores all four builds finished, in 10 to 29 s, with the new one the slowest; the machine's other load varied as much.
- **Relaying a daemon's calls through its node** was not built. A daemon had only 120 to 160 connections after a rebalance, and a relay would add a hop to all repair traffic.

## Not fixed

- Each pair of nodes still has a connection. Handshakes took 37% of a node's CPU time during the first load.
- 45% of the TCP segments are bare acknowledgements, because the next request to a peer comes too late to carry one.
- At a first start on 16 machines, one node's snapshot download stalled for about a minute. The controllers' kernel had been under TCP memory pressure for 21 s, with
  2,000 chunks of 1 MiB in flight. Chunks now have 128 KiB; that start has not been repeated.
- Scans of a partition that is recovering are retried without a common limit. In a run that started every node twice by mistake, they kept the machines saturated.
