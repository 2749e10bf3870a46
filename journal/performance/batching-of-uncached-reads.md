# A node with uncached keys does not batch

**Problem.** On 14 full nodes the mix had a p99 of 216 ms, 4.3 times that of the no-op probe, with half of the cores idle.
The suspects were batching on one processor, the late hedges of blob reads, and the hedge budget.

**Method.** The [third rehearsal](../measurements/full-nodes-rehearsal.md) ran `7f2c3bc7`, whose switches change each of them in a running node.
The four settings alternated six times, for 15 s each at 6,800 ops/s. No answer was wrong, and no request failed. The larger budget is four times the default,
and was tried only together with early hedges of blob reads.

| Batching | Hedges | p99 of each run, ms | Medians: p50; p99; no-op p99 | CPU µs per operation: node; machine |
|---|---|---|---|---|
| On | Default | 94, 99, 83, 67, 196, 106 | 16; 97; 22 | 1,690; 3,600 |
| On | Larger budget | 64, 92, 79, 76, 118, 122 | 16; 86; 21 | 1,790; 3,690 |
| **Off (chosen)** | **Default** | 77, 204, 36, 51, 72, 56 | 10; 64; 21 | 2,370; 4,330 |
| Off | Larger budget | 209, 80, 60, 90, 95, 66 | 13; 85; 25 | 2,440; 4,400 |

Without batching, the p99 was lower in five pairs of six, and so was the p50. The hosts' noise is as large as that gain: the probe's p99 ranged from 8 to 124 ms.
The price is 40% more CPU time in the node, and 20% on the machine. At the archive's rate a node then uses 1.2 of 4 cores, so the latency is worth more.

**The design.** The governor counts the index blocks that miss the page cache, and does not batch above 400 a second. These nodes read 1,500 to 2,500 blocks a second.
The threshold is reasoned, and not measured. Nodes with cached keys keep the saving.

**Wrong guesses.**

- That [polled reads](index-reads-without-a-thread.md) had made batching free for uncached keys. That held on one idle machine. Here the p50 rose by 6 ms.
- That more hedges would cut the tail. They gained nothing that the noise did not hide.

The runs with 5 disk reads per operation, instead of 3, overlapped the garbage scan that follows a start.

## A threshold of 1,400

Once [only one voter read](version-tables.md), a node at the archive's rate made about 1,100 disk reads a second with collection, and 540 without. That was still above 400, so it never batched.
The threshold is now just below the rates at which batching lengthened the tail above. Deleting the state was rejected, because that measurement still stands.

`dense-rate` with collection ran for 14 s on an idle machine with 32 vCPUs, alternately three times. No request failed.

| Threshold | Time batched | Node CPU µs per operation | All operations: p50; p99 of each run, ms | p99 of the slowest kind |
|---|---|---|---|---|
| 400 | 0% | 1,974; 2,005; 2,009 | 1.8; 25, 30, 28 | 54, 63, 69 |
| **1,400 (chosen)** | 86% to 89% | 1,096; 1,119; 1,011 | 4.5; 45, 43, 36 | 95, 88, 67 |

It saves 45% of the CPU time, and adds about 15 ms to the p99, which stays below 50 ms. **It has not been compared on separate machines,** where the earlier result differed from that of one machine.
