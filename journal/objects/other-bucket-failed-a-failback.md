# Another bucket's events failed a failback

**Found by** the model that fixed [the unbounded wait](failback-unbounded-wait.md). Another model reproduced it in the simulation.

**Cause.** A coordinator confirmed its whole feed, so an unqueued event of any target failed the barrier.

**Fix.** The barrier names the link's target, and the coordinator waits only for its events and the listing index. Such a wait does not raise `FedThrough`, which would trim the other events from their outboxes.

**Cost.** A partition without a quorum still fails the command, because it may hold keys of the bucket. So does another target with 65,536 unqueued events on one node, whose records are dropped and fed again.

**Test.** `TestFeedBarrierIgnoresEventsOfOtherBuckets`. It runs the barrier, and not the command.
