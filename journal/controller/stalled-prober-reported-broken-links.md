# A node without processor time reported broken links

**Found by** a model, in [runs with 48 nodes](../measurements/48-nodes-with-slow-ones.md). After all repairs, `status` was mostly `degraded` with `links_down`, and advised a check of the firewalls. Nearly all of those links began at a slow node.

**Cause.** A probe that timed out while its own process was stalled counted as a failure of the link.

**Fix.** A probe that ends 250 ms or more after its timeout has no result, and restarts the count. The transport's pings have a similar rule.

**Cost.** Each stall of a prober can delay its report of a real failure by `node-down-after`. A node that always stalls reports no silent link.

**Test.** `TestStalledProberReportsNoFailure`.
