# Scaling figures of the first release

The former scaling page, measured on builds up to `20e8039`. [scaling.md](../../docs/scaling.md) has the current figures.

The figures come from virtual machines with AMD EPYC cores, 4 GiB of memory per core and a virtual disk that syncs in
about 1 ms. Their network is a user-space **tunnel** that runs on the same cores: an idle round trip takes 2 ms, and under
load the tunnel and kernel can use more CPU than the node does. Speeds vary between runs, and by up to 2 times between machines.
A figure is one run unless several are listed. [ring.md](../../docs/ring.md#measurements) covers rings of 2^20 partitions.

| Target | Result |
|---|---|
| 115,000 operations per second on 240 nodes, also while two are destroyed | Met on an earlier build, without errors or wrong answers |
| p99 of 50 ms at that load; a ceiling of 4 times; 85% of the ceiling per node at 30 nodes | Missed on that build: 133 ms; 1.6 times; 46% |
| 240 nodes on one machine serve within 60 s, and idle under 2 cores and 100 MiB per node | Met: 6 s, 1.3 cores, 57 MiB |
| CreateBucket and DeleteBucket under 500 ms with 100,000 buckets | Met with 99,000: at most 128 ms |
| Node memory under 1 GiB, and flat, up to 15 million replicas | Under 1 GiB (peak 828 MiB), but not flat: it grows by about 200 MiB |
| Throughput at 15 million replicas within 25% of that at 1.5 million | Met for PUT (-8%) and cached GET (-6%). Missed for GET from disk (-47%) |
| A crashed node votes again within 15 s | Met under saturating writes: 4.5 to 10.7 s |
| The cost of repair follows the changes | Met. The removal of surplus copies after an outage follows the stored objects |
| One bucket of 20 million objects, exact within 60 s of a fault | Met with 25 million |
| A page of a listing in 20 ms | Through the tunnel, met at p50 for two of four kinds (13 to 16 ms); the others take 27 to 32 ms |
| 1,000 nodes start, serve and rebalance | Met on 128 cores, without errors or wrong answers |
| An epoch reaches 1,000 nodes within 2 s | 9 of 10 epochs; the slowest took 2.5 s |

## Archive load

This section was **measured on an earlier build**, before the current listing index, storage format and limit on
pings. The three controllers shared one machine of 8 cores.

The target is 25,000 PUT/s and 90,000 GET/s on 240 nodes at a p99 of 50 ms. **The rate is sustained, but the latency and
the ceiling miss their targets.** Each machine runs one node and its daemon, with default settings. For every 30 nodes, one
generator with 38 tenants and its own Zipf keys of 4 KiB runs:

```sh
ringstore bench --endpoint ALL_NODES --tenants-file tenants.json -w mix --cold-share 0.3 --keys 60000 -c 1200 --rate 14375
```

The 30-node runs had `-c 900`. The ceiling is the same load in a closed loop for 10 to 12 s, with about 100 connections per node.

| | 30 nodes of 2 cores | 30 nodes of 4 cores | 240 nodes of 4 cores |
|---|---|---|---|
| Partitions per policy | 8,192 | 8,192 | 65,536 |
| Operations per second; duration | 14,375; 80 s | 14,375; 30 s | 115,000; 25 s |
| p50, p99, p99.9 in ms | 54, 1,098, 1,196 | 10, 39, 73 | 48, **133**, 414 |
| Wrong answers, errors | 0, 0 | 0, 0 | 0, 0 |
| Ceiling | about the offered rate | 49,700 (3.5 times) | 181,000 (**1.6 times**; the goal is 4) |
| Ceiling per node | | 1,656 | 754 (**46%**; the target is 85%) |

At 240 nodes and the target rate, a node used 0.98 cores and 178 MiB, and the tunnel and kernel another 1.2 cores. At the
ceiling, a node served 6.4 requests of other processes per S3 operation, against 5.4 at 30 nodes. The machine's CPU time per
operation was 3.4 ms against 1.6 ms, and its TCP segments 72 against 38. So the limit is the cost of a message, not the number of
messages: with 239 peers, a connection carries about 25 requests per second, and they share no packets or wake-ups. The shares of
ringstore and of the tunnel in the latency were not separated. These runs are shorter than one cycle of checkpoints and garbage collection.

### Loss of two nodes

The same load continues while two nodes fail. About 7 s later, `ringstore node remove` names both.

| | 30 nodes, processes killed | 240 nodes, machines destroyed |
|---|---|---|
| Objects | 60,000 | 480,000 |
| Partitions that move | 8,999 (55%) | 11,205 (8.5%) |
| p50, p99, p99.9 in ms; duration | 12, 53, 85; 60 s | 45, 132, 222; 50 s |
| Wrong answers, errors through live endpoints | 0, 0 | 0, 0 |
| Requests lost with the two endpoints | 58 | 80 |
| From the failure to no degraded object | 26 s | 14 s |
| From the failure to the last move | 32 s | 21 s |

With so few objects, these times are the cost per partition and not that of copying data.

## 240 nodes on one machine

`ringstore dev --nodes 240 --partitions 65536` on 32 cores, over loopback, at commit `8c017e5`. It served after 6 s. The first load was
`archive` on 20,000 keys, with 30% cold and 4 to 64 KiB, through 480 connections. While the nodes' connections opened, and beside other
work, it reached 1,400 operations per second at a p99 of 2.6 s. It had no error, and all keys were verified.

Then the same load ran three times at 1,500 per second, and one client made 40 calls of each bucket operation.

| | 2 buckets | About 99,000 buckets |
|---|---|---|
| Idle cores of all 483 processes | 1.3 | 3.4, just after the load |
| Median memory of a node; of a daemon | 57 MiB; 37 MiB, before any load | 165 MiB; 97 MiB |
| CreateBucket, median and maximum | 28 ms, 42 ms | 29 ms, 55 ms |
| DeleteBucket, median and maximum | 102 ms, 144 ms | 103 ms, 128 ms |
| `archive`, p50 in ms | 2.8; 2.4; 2.1 | 2.6; 2.3; 2.4 |
| `archive`, p99 of the slowest operation in ms | 38; 27; 20 | 24; 19; 26 |

256 clients created the buckets at 790 per second. That saturated the machine, and 1,255 of their 100,000 calls failed; the
examined ones got 503 because no controller leader was reachable.

## Density

5 nodes of 8 cores with one device each, 1,024 partitions and default settings, at commit `bf29771`. A sixth machine runs one
controller and the generators. One hot bucket received 25 million sequential 64-byte objects, under ten ascending prefixes:

```sh
ringstore bench --endpoint ALL_NODES --size 64 --keys 2500000 --prefix sN --state sN.state -c 3000 -w get -n 1 --retry-timeout 300s
```

That averaged 33,000 PUT/s, including the faults below. A measurement lasts 10 s, and "cold" means that the page cache was dropped
just before; the nodes kept their own caches. PUTs add new keys through 3,000 connections. GETs are uniform, through 1,000, and none failed or was wrong.

| Replicas per node | 1.5 million | 15.8 million |
|---|---|---|
| PUT/s, cold | 44,100; 45,700; 44,500 | 41,100; 42,800; 37,600 |
| GET/s, index in the page cache | 47,300; 43,600; 54,900 | 45,100; 41,900; 44,400 |
| GET/s, cold | 45,200; 40,800; 35,200 | 19,200; 22,000; 21,500 |
| The same in the first second | 23,100; 23,900; 18,900 | 16,100; 18,000; 14,500 |
| Disk reads per cold GET, on all nodes | 0.6 to 0.8 | 3.6 to 3.7 |
| Node memory under PUTs | 405 to 473 MiB | 575 to 672 MiB |
| Disk bytes per replica, with its body and listing entry | 329 | 341 |
| Bytes written to disk per new replica | 3,100 | 4,800 |
| Objects that repair surveys per PUT; daemon CPU for each | 1.0; 31 µs | 1.0; 30 µs |

A cold GET needs four block reads: the record on three nodes, and the body on one. The smaller index is mostly cached again
within the 10 s, which explains much of the difference. Memory grows with the [block cache and record filter](../../docs/storage.md), which
both have limits. The peak of 828 MiB came during cold GETs. A daemon stayed under 80 MiB.

### Crashes

A node and its daemon are killed, and restart with an empty page cache. Times run from that restart until the node votes in all 1,024
partitions. In a series, one node is paused for 10 s and three others are down for 10 s each, 25 s apart, so their catch-ups overlap.

| Fault | Replicas per node | Load | Seconds until each node votes | Highest node memory |
|---|---|---|---|---|
| Series | 3 million | Saturating PUTs | 4.5; 6.1; 6.1 | 516 MiB |
| Series | 15 million | Saturating PUTs | 7.7; 10.7; 8.3 | 729 MiB |
| Series, on another cluster and a slightly earlier build | 22 million | Saturating PUTs | 12.2; 13.4; 14.2 | 882 MiB |
| One node is down for 120 s, and misses 2 million writes | 8 million | Saturating PUTs | 7.5 | 592 MiB |
| All five at once | 17 million | None | 1.0 to 1.3 | |

Clients retried 20,600 of the 25 million PUTs: those sent to a failed node, and those that a gateway refused with `SlowDown` when
their connections moved to it. These costs remain after a node votes again:

- Returning the 2 million missed writes took about 4 minutes, while clients wrote 30,000 objects per second.
- The node scans all its records to rebuild its record filter. That takes 1 to 2 minutes under load at 17 million replicas, and its writes cost more until then.
- The removal of [surplus copies](../../docs/removals.md) checks all blobs of each affected partition. Seven minutes after the series at 15 million, nodes
  still used about 1.3 cores for reads of records, probably for this. The right column above was measured during that work.

## Listings

The bucket of the density run split its shards during the load and the faults. `ringstore bench verify-listing` compared the name, size
and ETag of all 25 million keys. It began with the newest prefix when the load ended, 19 s after the last restart, and took 27 s. No page
was stale, and no key was missing or repeated. After 1 million keys were deleted, their prefix was exact too.

One client on a node's loopback and one on another machine then listed at the same time, at commit `8c017e5`. Shards are on all five nodes,
so both depend on the tunnel. Each cell is the range of three runs of 100 requests, in ms.

| Request | Loopback: p50 | p99 | Other machine: p50 | p99 |
|---|---|---|---|---|
| 1,000 keys at a random depth | 15 to 16 | 29 to 35 | 17 to 20 | 32 to 36 |
| 1,000 common prefixes of 100 keys each | 13 to 14 | 31 to 34 | 15 to 17 | 31 to 43 |
| A delimiter that rolls up the bucket into 16 prefixes | 27 to 32 | 41 to 43 | 27 to 31 | 45 to 50 |
| 1,000 keys across 1 million deleted ones | 29 | 43 to 53 | 33 | 47 to 50 |

The target is 20 ms. On one machine with 1.3 million objects, such pages take [1 to 5 ms](../../docs/listing.md#measurements).

## 1,000 nodes

62 or 63 nodes and their daemons on each of 16 machines of 8 cores, which is 0.13 cores per node, with 65,536 partitions in 20 zones.
The three controllers share a machine of 4 cores. One generator sends Zipf keys of 4 KiB through all gateways:

```sh
ringstore bench --endpoint ALL_NODES -w mix --cold-share 0.3 --keys 10000 -c 1000 --probe-timeout 10s --rate RATE
```

| Phase, in order | Operations per second; duration | p50, p99 in ms | Errors, wrong answers |
|---|---|---|---|
| First load, while the connections open. Its 10,000 objects took 8.5 s to write. | 500; 50 s | 29, 1,163 | 0, 0 |
| 8 nodes are removed: 10,522 moves, done 12 s after the first epoch | 500; 40 s | 26, 1,483 | 0, 0 |
| After all 2,003 processes were killed and restarted | 2,000; 20 s | 16, 73 | 0, 0 |

The health was `ok` within 60 s of that restart, and all 10,000 objects were verified. No node was marked down under load. With so few
objects, the times are the cost per partition and not that of copying data. At the first start, half of the nodes had the rings
after 16 s, and all but one served within 48 s. The last took 1 to 2 minutes, because its download of the catalog stalled.

Epoch times run from the leader's log entry to the entry `ring epoch applied` of each process. Each epoch changed 1,853 to 6,646 partitions.

| Five epochs each | Median node | 99% of the nodes | Last node (target: 2 s) | Last daemon |
|---|---|---|---|---|
| Moves without clients | 0.08 to 0.28 s | 0.2 to 1.2 s | 0.3 to 1.9 s | 0.2 to 1.4 s |
| Moves with 500 operations per second | 0.11 to 0.33 s | 0.3 to 1.8 s | 0.4 to **2.5 s** | 0.3 to 2.2 s |

| | Idle | Load and moves |
|---|---|---|
| Three controllers: cores; connections | 0.24; 7,500 | 0.96; 7,500 |
| Private memory of the largest controller | 163 MiB | 171 MiB |
| Node: cores; connections; private memory | 0.002; 9; 36 MiB | 0.027; 824; 46 MiB |
| Daemon: the same | 0.003; 10; 20 MiB | 0.007; 122; 25 MiB |

On half of the machines, with a slightly earlier build, the same first load saturates the cores. That cluster started in 26 s and served 440 of 500 operations per
second, with a p99 of 14 s, eleven 503s and no wrong answer. The same moves took 36 s under 300 operations per second, and an epoch up to 11 s. It
recovered from a restart of all processes in 132 s, and then served 500 per second at a p99 of 57 ms.

## Sizing

| Resource | Guide |
|---|---|
| Cores | One for each 500 small operations per second of a node, and as many again in reserve. A cluster of 5 nodes served 1,100 per core. |
| Memory | 1 GiB per node with one device, up to 22 million replicas of small objects, and 100 MiB per daemon. Each further device has [its own caches](../../docs/storage.md), and large objects need transfer buffers. Add the size of the index for the page cache, which doubles the rate of uniform GETs. |
| Disk | About 300 bytes of index per replica besides its body. Bodies of up to 256 bytes are in the index too. |
| Hard disks | Put `index_directory` on flash. At 3.6 reads per GET, 375 GET/s would occupy 14 disks of 100 reads per second. With the index elsewhere, a small hot GET needs at most one of their reads, and a cold one 8. |
| Partitions | About 100 for each device that the cluster will ever have. More lengthen restarts and checkpoint cycles. |
| One bucket | Sequential names sustained the full rate of 5 nodes, 40,000 PUT/s. They all reach one listing shard, whose own limit was not measured. |

## Extrapolation

**Nothing in this section was measured.** It scales the figures above linearly.

| | 1.2 billion objects, 240 nodes | 10 billion objects, 1,000 nodes, 4 times the load |
|---|---|---|
| Per node, if all are hot | 15 million replicas | 30 million replicas |
| Per node, if all are cold | 25 million records and 60 million fragments | 50 million records and 120 million fragments |
| Index and node memory, if all are hot | 5 GB; 650 MiB | 10 GB; 850 MiB |
| Objects per partition | 18,000, with 65,536 partitions | 9,500, with 2^20 |
| Operations per second per node | 480 | 460 |
| Requests per second per connection | 25 | 6 |

At 1.2 billion hot objects a node has the density measured above, at a twentieth of the load. The next limit is the cost of a message:
connections carry too few requests to share packets. At 10 billion that gets worse, and the jobs that read all of a node's objects
after an outage take twice as long. A device with 50 million records also reaches the limit of its record filter, so such nodes need several
devices. After a power loss, each node makes one TLS handshake per peer, and 2 million partitions recover one by one.
