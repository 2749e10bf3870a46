# Listings were wrong with status 200 after a partition rebuild

- **Found by** a model's reading of the docs, which admitted it.
- **Cause.** `partition rebuild` can lose records of objects or of shards. A lost root shard looks like that of a new bucket, and nothing
  but the runbook led to `rebuild-index`.
- **Fix.** From cluster version 3, an order names the last bucket that existed. The root shard records the order after which its index was last rebuilt.
  A page that finds a later order starts the rebuild, and fails until that has ended. The periodic usage count starts it too.
- **Cost.** One order makes every bucket unlistable until its records have been read, which takes minutes for tens of millions of objects.
  The listings of such a bucket do not converge within 60 s.
- **Rejected.** Failing usage counts as well would stop the writes of every bucket with a quota. Earlier orders are ignored, because they would stop all listings
  when the cluster version activates.
- **Tests.** `TestListingIsExactAfterPartitionRebuild`, `TestListingFailsWhileIndexIsStaleAfterPartitionRebuild`, `TestUsageConvergesAfterPartitionRebuild`,
  `TestRebuildOrderNamesLastBucketFromClusterVersion3`.
