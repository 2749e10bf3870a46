# Parts used up the reserve of a full listing shard

**Found by** a model tester, in 2 of 2 runs.

**Symptom.** With the shard's three primaries full, about 15,700 UploadPart requests with 1,000-byte names exhausted their reserves. Listings and 9% to 13% of the deletes then got 503.

**Cause.** `needsIndexSpace` listed the commands that need space, and omitted parts, lock edits and repeated delete markers.

**Fix.** Every client command needs space, except deletions, paging and the removal of a lock. A part below 64 KiB that gets `SlowDown` is not abandoned.
The tester's script then listed throughout, and deleted 1,200 of 1,200 keys.

**Failed attempt.** With the refusal alone, the abandonment of the refused parts exhausted the reserves.

**Cost.** Those writes get `SlowDown`. The small refused parts stay, outside the usage, until their upload closes.

**Open.** Other failed writes are still abandoned through the reserve, without a bound. The passing run had about 390 in each round, and ended with 9 to 17 of 31 MiB.
Without abandonment their blobs would occupy the disks for `orphan-age`. `TestAbandonedWritesLeaveTheReserve` is expected to fail.

**Tests.** `TestOnlyStepsOfADeletionNeedNoIndexSpace`, `TestFullShardAcceptsOnlyDeletes`.
