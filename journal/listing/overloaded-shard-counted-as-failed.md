# An overloaded listing shard counted as failed

- **Found by** a model tester. Under a load of random 1,000-byte names, PUTs stalled for 5 s and then succeeded without an entry.
- **Cause.** Shards split by entry count only, so a compaction rewrote over 250 MB while the memtable filled. The Feeder took the shard's refusals for silence.
- **Fix.** A shard also splits at 24 MiB. A write succeeds without an entry only if its shard has answered nothing for 5 s. Otherwise it fails after 6 s
  with an unknown outcome (from cluster version 3), and its node refuses further writes to the shard. Waiting writes are sent before the backlog of an earlier failure.
- **Cost.** Such writes get 503. A bucket with long names has more shards.
- **Failed attempt.** Letting the write wait until the gateway timed out made each retry end a ballot. That restarted the shard's session and its compaction, so
  the overload lasted: about 100 elections for each node in 8 minutes.
- **Tests.** `TestOverloadedShardAcknowledgesNoWrite`, `TestShardWithLongNamesSplitsBySize`.
