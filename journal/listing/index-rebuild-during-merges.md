# `rebuild-index` gave up while shards merged

**Found by** a model tester, who ran `TestMergesUnderFaults` with 1,200 seeds. A rerun failed in 10.

**Two seeds: the system.** A shard that merged between the list of shards and the walk counted as unreachable, and caused another of the 16 passes.
A pass now lists the shards again before it counts one. That costs one more request to each hot partition. Test: `TestRebuildFinishesWhileShardsMerge`.

**Eight seeds: the test.** A split during the final deletes created an empty shard, which merges at its first request. That was the test's last listing,
right before it counted the shards. The test now allows 1 s for that merge, only if no Feeder or reader had reached the shard.

**Not reproduced.** `TestListingContinuesWithCutLinkBetweenPrimaries` had failed once at an intermediate commit. It passes with 1,200 seeds.
