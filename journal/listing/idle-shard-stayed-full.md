# An idle shard refused writes after space had been freed

- **Found by** a model tester, who overwrote a few hundred keys on full disks, freed the space, and sent new keys 10 s later.
- **Cause.** Only a write or a poll ended a shard's full state, and nodes poll only a shard that has reported it. A shard below the limit of 512 updates kept the state,
  and the next burst of writes passed that limit before a commit had found the space.
- **Fix.** A shard reports that it is full only for 5 s after a write or a probe has lacked space. A reply that waits for a commit has the state after that commit.
  The tester's script then had no write refused in 10 buckets. Before, 9 of them refused some.
- **Cost.** A full shard that nobody has polled for 5 s accepts writes until its next new log record lacks space.
- **Test.** `TestIdleShardAcceptsWritesAfterSpaceIsFreed`. Without the fix, 1,344 of its 2,048 writes were refused.
