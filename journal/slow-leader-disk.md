# A slow disk on the leading controller stopped all changes

**Found by** a model tester. With syncs of 1.5 s or 4 s on the leader, CreateBucket, `status` and node starts failed, and no controller took over.

**Cause.** Only one write of 10 s counted as a stall, and clients time out earlier.

**Fix.** After 10 s of consecutive writes of at least 1 s, the leader stops its heartbeats, provided that a majority has recently stored an entry within 250 ms. So controllers that are all slow keep their leader.

**Cost.** One election. A leader whose writes are only sometimes slow keeps its role.

**Tests.** `TestLeaderWithSlowDiskIsReplaced`, `TestOnlyRecentFastAppendsCount`.
