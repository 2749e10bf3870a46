# A partition without a quorum blocked the splits of other shards

- **Found by** a model's reading of the code, and reproduced in a simulation: a shard stayed whole at 20 times its threshold.
- **Cause.** The ID of a target, and so its partition, is random. A header names one target, and must keep it until its partition has confirmed the drop.
- **Fix.** A shard records a target only after its partition has confirmed a quorum. Otherwise it draws another ID.
- **Cost.** One more request for each split, and about 4 s for each rejected ID.
- **Limit.** A quorum that is lost during the split still delays the next one until it returns. Forgetting the target would leak its records.
- **Test.** `TestSplitAvoidsPartitionWithoutQuorum`.
