# A full device refused deletes while its index was compacted

- **Found by** a model tester, on disks that only objects had filled. With 16-byte names, 10 and 28 of 40,000 deletes got `SlowDown`.
  With 1,000-byte names, up to 579 of a batch of 2,000 did. Retries emptied the bucket in every run.
- **Cause.** `index.mustYieldToCompaction` refuses them on purpose, and did so with the error of a full disk, which no gateway retries.
- **Failed attempt.** Without that refusal, `TestDeletesLeaveSpaceOfRunningIndexCompaction` leaves the compaction no space. Before it, deletes [outgrew the compaction and then failed for good](index-compaction-took-all-space.md).
- **Rejected.** Waiting in the device's queue, which is ordered, so elections would wait too.
- **Fix.** The refusal is `ErrCompacting`. The coordinator answers it with a code that every release retries, so the delete waits at its gateway.
  On five real nodes with 200 MiB each and names of 1,000 bytes, 1,495 of 16,569 deletes got `SlowDown` before, and none of about 16,000 in each of two runs afterwards.
- **Cost.** Such a delete can take 20 s, after which it still gets `SlowDown`.
- **Tests.** `TestDeleteWaitsForIndexCompactionOfFullDevices`. `TestDeletesDuringIndexCompactionOfAFullDevice` and `TestDeletesLeaveSpaceOfRunningIndexCompaction` were expected
  failures for any refusal by the device, and now require that it is `ErrCompacting`.
