# Status understated the degraded objects

**Problem.** Until `repair-after`, repair reads only the first page of each partition of a dead node. With 2 million objects on 14 nodes, `status` printed 48,324 degraded
objects, and about 814,000 were. The error grows with the size of the partitions.

| Option | Verdict |
|---|---|
| Scan at once | It takes as long as the repair. |
| Store each partition's object count with its survey | The count is up to a week old, and changes the controllers' format. |
| The buckets' counts, times the share of the ring's partitions | Chosen. Keys are hashed, and the controllers already hold these counts for the breakers. |

The counts were up to 10 minutes old, and missing for a bucket whose node had died. Now the first primary that is up counts a bucket, also after each failure of a device.

With 1 million objects, the first `status` that showed the node down printed 407,030, against 407,143 for an average node. During the scans after `repair-after`,
it fell from 363,797 to 6,555 in 22 s.

The buckets count versions, and repair counts keys, so subtracting the repaired objects may never reach 0. The estimate therefore ends when the scans do.

**Cold-class objects counted as replicated**, until [a later fix](../operations/estimate-of-cold-class-objects.md). A listing shard sums their bytes, but not their number. A model considered these, and built none:

| Option | Verdict |
|---|---|
| The share of cold-class bytes | Ten large cold objects beside a million small hot ones would make the estimate four times too high. |
| The anchors that each cold survey has counted | Up to a week old, and 0 in a new cluster. |
| A count in each shard | Exact, but it changes the stored sums, and every existing shard needs a recount. |

`TestEstimateOfDegradedColdClassObjects` was an expected failure.
