# The register's share of a small request

**Problem.** The archive's operation cost 705 µs at saturation and the hot mix 253 µs. We wanted to halve our own part of that.

Each sample below is charged to the nearest function of ours, so it includes allocation, maps and stack growth. They are profiles of five nodes on an overloaded machine.

| Percent of node CPU | Archive | Hot mix |
|---|---|---|
| `register`, `quorum`, `catalog`, `ring` | 11.7 | 17.7 |
| `object`, of which MD5 is a quarter and a ninth | 4.1 | 6.2 |
| `listing`: the feed and LIST together | 0.5 | 1.4 |
| `rpc`, `storage`, and the system calls of all sockets | 55.6 | 45.6 |

The profile is flat: no function of the first three rows has more than 1.1%, and none of the checks on the path, the incarnation
checks included, has more than 0.7%. An operation of the archive made about 200 allocations, and `register` made 43% of those of the hot mix. About half of the archive's allocated
*bytes* were blobs inside messages: the buffer of the disk read, and the frame at each receiver. So we cut bytes, allocations and remote calls.

## Each change by itself

Local figures come from clusters that ran side by side at one fixed rate, on a machine with a load average above 50. Counts are exact
enough, but CPU differences under 3% are noise. `BenchmarkRequestPath` (16 KiB) includes the allocations of the simulated network and disks.

| Change | Counts | CPU per operation, three runs |
|---|---|---|
| Probes return the stored encoding, the reader decodes only the winner, and the blob is a pooled payload | Benchmark: hot GET 111 to 77 allocations, cold GET 294 to 246. Hot mix: 21% fewer allocations. Archive: 12% fewer | Hot mix 255, 259, 288 to 242, 243, 273 µs. Archive 917, 962, 1,133 to 913, 988, 1,101 µs: no measurable gain |
| A gateway probes its local handoff in place of a remote primary | Hot mix on 5 nodes: 14% fewer remote probes and 24% more resolves, together 13% fewer calls | 243, 231, 246 to 241, 229, 235 µs |
| The inline blob of a write is a pooled payload, and an accept decodes and encodes in few allocations | Benchmark: hot PUT 225 to 196 allocations. Hot mix of 4 to 64 KiB: 48% fewer allocated bytes | 743, 741, 740 to 635, 577, 525 µs. We do not trust this: the second cluster also had twice the p99, so it probably batched more |
| The recent version for a write comes from any device of the coordinator's node, and from reads | See below | Not measured: a small cluster never misses |

The local handoff helps only small clusters: a gateway is a handoff voter of 2 in 5 hot partitions on 5 nodes, and of 2 in 240 on 240.
It causes more resolves because two primaries, unlike three, cannot show that a record is chosen before its coordinator knows.

**The recent version** was cached per device for 5 s. A gateway of the archive writes 100 times a second, to 240 nodes of 24 devices. By calculation
92% of its writes therefore began with a round trip, and 12% with one device per node. The counter belongs to the node, so the cache is now per node,
and the first reply of each read renews it. A sample that is too low costs a repeated upload, and the coordinator refuses one that is too high, as before.

**Pooled memory can be used after its release**, which in a write would corrupt a replica. A queued batch therefore holds its own reference, because
other voters can choose a proposal before the coordinator's disk has it. A proposal with several blobs copies them. The simulated network now pools payloads too.

Afterwards, with the changes to the transport and the storage of the same hours, an operation of the archive allocated 32 KB in 142 objects, down from 83 KB in 201.
In the hot mix, `register`, `quorum`, `catalog` and `ring` went from 45 to 36 µs and `object` from 16 to 10 µs (one run each, under different machine loads). That is a fifth to a third, not a half.

## Not built

| Option | Why not |
|---|---|
| Version-only replies from all replicas but one | Passing the stored bytes saves the same decoding, for 250 more bytes per reply. It needs no second round when the one replica is slow or behind. |
| No task per update | Starting it and growing its stack cost at most 0.9% of the archive and about 1.5% of the hot mix. The round's hedging needs a task that waits. |
| Lock-free ballot and sequence caches | `observe` has 0.3%. |
| A cheaper LIST | 0.3% of the archive, XML included. |
| The listing feed in parallel with the accepts | It would save a PUT one round trip, and no CPU. The shard would hold entries that may never be chosen, each listing would have to resolve them, and splits and handovers would have to carry them. That needs a model first. |

**Wrong guess.** Halving the allocated bytes of a GET should have shown in the archive's CPU. Wake-ups and system calls hide it.
