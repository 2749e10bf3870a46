# All nodes crashed after a restore that predated the cold ring

**Found by** a model tester, on real processes. The backup had 11 nodes, and a twelfth had created the cold ring since. Within 40 s of `removals resume`, all 11 panicked.

**Cause.** The sweep plans every partition that a disk holds, and used the empty placement of one without a ring.

**Fix.** Sweeps and the trash skip such a partition, and a drain refuses it. `status` reports `ring_lost` until enough nodes have joined. The new ring starts without
the anchors, so repair searches for their fragments, as after a rebuild.

**Cost.** Cold objects answer 503 until the ring exists again. After any restore, scans of cold partitions also list the owners of fragments.

**Tests.** `TestPlanSkipsPartitionOfAbsentRing` and `TestRestoredCatalogMayLackAnchors`.
