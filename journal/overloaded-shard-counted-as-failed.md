# An overloaded listing shard counted as failed

- **Found by** a model tester. Under a load of random 1,000-byte names, PUTs stalled for 5 s and then succeeded without an entry.
- **Cause.** Shards split by entry count only, so a compaction rewrote over 250 MB while the memtable filled. The Feeder took the shard's refusals for silence.
- **Fix.** A shard also splits at 24 MiB. A write succeeds without an entry only if its shard has answered nothing for 5 s. Otherwise it waits until the
  gateway gives up, and its node refuses further writes to the shard. Waiting writes are sent before the backlog of an earlier failure.
- **Cost.** Such writes get 503. A bucket with long names has more shards.
- **Tests.** `TestOverloadedShardAcknowledgesNoWrite`, `TestShardWithLongNamesSplitsBySize`.
