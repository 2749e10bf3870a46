# Breakers counted attempts

**Found.** A model tester slowed one node during a purge of 9,000 versions. The breaker of 10,000 tripped after 7,789.

**Cause.** A batch was charged when its permit was granted. What the permit's 3 s did not cover, or the coordinator refused, was planned and charged again.
So was a permit request that the node repeated after a timeout, and an orphan that several holders found at the same moment.

**Fix.** From cluster version 3 the controllers remember each charge for 2 minutes. A repeated request is free. Before its next permit, the node
reports the removals that it did not start or that certainly had no effect, and the counts and allowances are corrected once.
The coordinator tells the later holders of an orphan that its fence was already raised.

**Cost.** One Raft entry for each permit that is not used up. A removal with an unknown outcome stays charged, as does the batch of a node that dies
or cannot reach the controllers. Until its refund, a batch of up to 256 counts in full.

**Rejected.** Smaller batches still lapse on a slower disk. A credit kept by the node would outlast a reset or the window, and so exceed the limit.

**Tests.** `TestLapsedPermitsTripNoBreaker`, `TestPermitIsChargedOnceAndOnlyForWhatItUsed`, `TestOrphanIsChargedOnceForAllItsHolders`.
