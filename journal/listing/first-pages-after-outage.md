# The first pages after a staggered stop omitted acknowledged writes

**Found by** a model, as the remainder of [an orderly stop's omissions](orderly-stop-omitted-writes.md).

**Cause.** A shard acknowledges from memory. If its other voters exit first, its node cannot commit before it stops. After the start, those writes are only in
the change indexes of their own partitions, and a page could precede their feed.

**Fix.** Such an outage always ends with a recovery that has no active quorum. Activations and promises pass its time to later coordinators. Their pages wait until
devices that are a quorum of every partition have had their changes fed. That needs no record of the stop, so it also covers crashes and a node that stays down.

| Option | Verdict |
|---|---|
| The stopping node stores its uncommitted updates | Not built. The pages are wrong for as long as that node is down |
| Each node flushes every partition | Not built. That is 31 million requests on 240 nodes |
| Wait whenever most voters have restarted within a minute | Failed. A rolling restart beside an overloaded feed then failed pages in four tests of moves |

**Cost.** After the outage of a shard's partition, its first page takes at least one commit of the index longer. While any partition lacks a quorum, or any feed is blocked, its pages get 503.

**Limit.** The wait ends a minute after the recovery, or one lost partition would stop every listing of the cluster. A fault that has lasted so long can hide recent writes, like any failure.

**Tests.** `TestShardThatStopsAfterItsVotersListsItsLastWrite`, `TestFeedThatStaysBlockedDelaysPagesOnlyUntilConvergenceIsDue` and `TestRollingRestartDelaysNoPage`.
