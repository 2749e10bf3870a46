# Listings stayed wrong after a crash during a move

- **Found by** a model tester, who killed all nodes while partitions moved. LIST still omitted acknowledged keys 106 s after the restart.
- **Cause.** Only a new coordinator feeds unfed changes again, and the replica monitor elected none for a joint partition.
- **Fix.** The monitor finds or elects a coordinator for joint partitions too, without requesting a checkpoint or raising a floor. It also
  repeats the changes that a full Feeder has dropped, which had waited for the checkpoint after the move.
- **Cost.** One election for each moving partition that has changes above its checkpoint.
- **Tests.** `TestListingConvergesAfterCrashDuringMove`, `TestJointPartitionFeedsDroppedChanges`.
