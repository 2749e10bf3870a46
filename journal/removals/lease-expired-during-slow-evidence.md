# Removals lost their lease while they waited for slow devices

**Found by** a model, in [runs with 48 nodes](../measurements/48-nodes-with-slow-ones.md). Long after the moves, the controllers refused about 30 permits a minute for expired leases, and the slow nodes stayed busy with the reads that confirm surplus copies.

**Cause.** A daemon renewed its lease only before a request. The node asks for its permit after it has collected the evidence, which can take over the lease's 10 s. It then collected the same evidence again.

**Fix.** The daemon renews its lease until the node has answered. A paused or dead daemon still loses it, and the permit still checks the ring epoch.
The lease never bounded the age of the evidence, because any other job of the daemon renews it too.

**Cost.** One more call to the controllers every few seconds, during a slow request.

**Test.** `TestLeaseLastsAsLongAsRequestForRemovals`.
