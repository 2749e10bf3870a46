# A shard that deletes had emptied split at an invalid name

- **Found by** a model, with more seeds of `TestMergesUnderFaults`. A node panicked in seed 557, and rebuilds failed with an invalid name in others.
  It was not shown on real processes.
- **Cause.** A split first checks that its target's partition has a quorum. If a compaction emptied the shard meanwhile, the split chose the empty name or
  the shard's own first name. The target's range then overlapped those of earlier shards.
- **Fix.** The split checks again that it is due when it chooses its name.
- **Test.** `TestShardEmptiedDuringChoiceOfTargetDoesNotSplit`.

## The fault tests wrote too little

`TestSplitsUnderFaults` had 7 splits instead of 8 in 4 of 800 seeds. The test was wrong: a write to a killed node waited for 20 s, although a gateway sees a
connection reset at once. Such seeds ended with 60 to 72 keys. A restart now ends those waits. With the same limits, 1,600 seeds pass, each with at least 22 splits.

About 1 in 130 further seeds of `TestMergesUnderFaults` still fails, with an exact listing. In most, the test counts shards while a merge that its last listing
has resumed is running. In one, continuous merges kept a rebuild from finishing within its 16 passes, which it reported.
