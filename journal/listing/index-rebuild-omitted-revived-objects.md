# An index rebuild never listed revived objects

- **Found by** a model tester. After `partition rebuild` had lost deletes, `rebuild-index` succeeded, but LIST showed 10 of 66 objects.
- **Cause.** The shard still held the tombstone of the lost delete, whose source version was above that of the revived record.
- **Fix.** A record that is read after a rebuild order gets at least the first version of the order's placement epoch as its source. That is above every
  lost write and below every later one. A Feeder reads a queued change again if it is older, so it does not deliver a lost write late.
- **Cost.** An index rebuild reads the records of rebuilt partitions twice.
- **Rejected.** A forced compaction drops the tombstones, but does not stop a Feeder that still holds the lost write.
- **Tests.** `TestRebuildListsRevivedObject`, `TestFeederDoesNotDeliverLostWrite`.
