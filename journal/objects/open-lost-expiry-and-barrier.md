# Open: a lost expiry stays at the replica, and another bucket fails a failback

**Found by** the model that fixed [dropped deletes](dropped-mirrored-deletes.md) and [the unbounded wait](failback-unbounded-wait.md). Both were listed as limits. Another model reproduced them in the simulation.

**Lost expiry.** A backfill repeats only the clients' deletes that the primary's mark lists. After a gap, the replica keeps an expired version, and serves it after a failover. It is reported.
By reading, the same holds for a null version and beyond 256 deletes of a key. The test drops the appends in place of a gap.

**Barrier.** A coordinator confirms its whole feed, so an unqueued event of any bucket fails the barrier, and with it `replication failback`. No version is lost, and the other site stays or becomes writable.
A partition without a quorum must fail it in any case, because it may hold keys of the bucket. The test runs the barrier, and not the command.

**Not attempted.** The barrier could name its target, and wait only for that one's events.

**Tests.** `TestBackfillRepeatsLostExpiry` and `TestFeedBarrierIgnoresEventsOfOtherBuckets`, expected to fail.
