# A slow device kept coordinating

**Found by** a model's run on [240 machines](../measurements/240-full-nodes.md). Writes at a node that lacked processor time took seconds or got 503.

**Cause.** Only a device that made no progress at all gave up its partitions. Treating a slow one alike had been rejected, because in a general overload no primary would coordinate.

**Fix.** A device times one accept a second. It is slow once about 10 samples have taken 500 ms, or found a backlog of reads. It then offers each partition to a primary
that is not slow, and keeps it if there is none. No checkpoint hands a partition back to it.

**Cost.** A flag in the status of a replica, behind cluster version 5. A slow device sends up to one status request for each partition and primary every 5 s. It still receives its copies.

**Tests.** `TestCoordinatorYieldsIfReadsHaveBacklog`, which was an expected failure, `TestCoordinatorYieldsIfCommitsAreSlow` and `TestCoordinatorStaysIfAllPrimariesAreSlow`.
