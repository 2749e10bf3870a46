# Open: another bucket fails a failback

**Found by** the model that fixed [the unbounded wait](failback-unbounded-wait.md). Another model reproduced it in the simulation. The [lost expiry](lost-expiry-at-the-replica.md) that it found with this is fixed.

A coordinator confirms its whole feed, so an unqueued event of any bucket fails the barrier, and with it `replication failback`. No version is lost, and the other site stays or becomes writable.

**Not attempted.** The barrier could wait only for the events of its target. By reading, that would help only a cold bucket: events stay unqueued while a hot partition has no quorum,
and that partition must fail a hot bucket's barrier in any case, because it may hold its keys.

**Test.** `TestFeedBarrierIgnoresEventsOfOtherBuckets`, expected to fail. It runs the barrier, and not the command.
