# A full device refuses deletes while its index is compacted (open)

- **Found by** a model tester, on disks that only objects had filled. With 16-byte names, 10 and 28 of 40,000 deletes got `SlowDown`.
  With 1,000-byte names, up to 579 of a batch of 2,000 did. Retries emptied the bucket in every run.
- **Cause**, by reading. `index.mustYieldToCompaction` refuses them on purpose.
- **Failed attempt.** Without that refusal, `TestDeletesLeaveSpaceOfRunningIndexCompaction` leaves the compaction no space. Before it, deletes [outgrew the compaction and then failed for good](index-compaction-took-all-space.md). They would have to wait instead, without blocking elections.
- **Test.** `TestDeletesDuringIndexCompactionOfAFullDevice` is expected to fail.
