# Rehearsal with full nodes on separate machines

**Question.** Does the archive's load hold when 240 nodes are full? One machine cannot hold or serve more than a few full nodes.
The rehearsal asks it of the smallest cluster that can lose a node and keep cold buckets redundant: 14 nodes, each with the objects, partitions
and load of one of the 240. It also checks the scripts of `benchmarks/hosts/` before they use 240 machines.

## Runs

Both runs had 14 machines of 4 cores, 70 million seeded objects, 2 GiB of page cache per node and 6,800 ops/s. Together they took 28 core-hours.
Each figure is one run, and the two clusters had different hosts. No answer was wrong, and every written key was read back.

| | `2dc5dbbc` | `6e089db9` |
|---|---|---|
| Seeding of the slowest node; start to `ok`, s | 118; 183 | 99; 202 |
| Uniform GETs: p99; no-op p99, ms | 188; 48 | 170; 35 |
| Their disk reads; KiB; node CPU in µs | 5.5; 50; 2,004 | 4.0; 36; 1,406 |
| Healthy mix: p50; p99; no-op p99, ms | 32; 379; 78 | 23; 216; 51 |
| Its node CPU in µs; cores taken by the host | 2,233; 0.81 | 1,856; 0.77 |
| With faults: p99; no-op p99, ms | 836; 160 | 504; 143 |
| Errors at live endpoints | 494 | 18 |
| `move-limit`; moves in transfer at the end | The default; 1,993 | 256; 256 |
| Repaired copies per second | 10,600, falling to 3,500 | 6,300 to 16,700 |

The second run changed `move-limit` as well as the code, so its gain under faults cannot be credited to the code alone.
On 14 nodes, the loss of one moves most cold partitions, so repair weighs more than it would on 240.

## What the first run showed

- A cold GET on flash read 5 records and 8 fragments. Cached keys had hidden that. Small cold blobs now have a plain copy on flash too.
- The garbage scan that follows a start was still running after 5 minutes, at 0.3 cores, and displaced the page cache.
- All moves advanced in turn, and none had finished after 140 s.
- Writes were refused because their listing shard was behind. In a scripted test, the primary that a move adds refused updates while it copied its partition.

**Wrong guess.** The nodes used about 1.2 of their 4 cores, which looked like the governor's limit on processors. A trace of one node showed 4 processors in use.

## What the second run showed

**Wrong guess.** Its 18 errors came when the first moves finished, so the moves seemed to cause them. The samples show a machine that lost 50% to 75% of its CPU time for 17 s,
beside the dead one and another slow one. Some errors were [refusals for the listing index](../listing/late-reply-before-shard-silence.md). At least 4 were overtaken writes of one busy key,
which no further overwrite followed because the load had ended.

## Still open

- The p99 is 3.5 to 5 times that of the no-op probe, against a target of 2. A disk read takes 0.2 ms, but in the first run a task waited for a CPU 40% to 50% of the time,
  with half of the cores idle on average. A request needs several machines, so it meets their stalls more often than the probe does. That share was not isolated.
- Repair had no feedback from the clients' latency, and `status` counted only the degraded objects that repair had reached. See [its cost](../repair/client-latency.md) and [the estimate](../repair/degraded-estimate.md).

## Third run: what sets the tail

**Question.** Do batching on one processor, the late hedges of blob reads or the hedge budget cause the p99 on full nodes? One machine has neither
the tunnel nor the hosts' stalls. One cluster of 14 full nodes therefore alternates between these settings under the same load.
It took 18 core-hours. [Batching was the only one that mattered](../performance/batching-of-uncached-reads.md).
