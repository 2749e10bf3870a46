# Parts used up the reserve of a full listing shard

**Found by** a model tester, in 2 of 2 runs.

**Symptom.** With the shard's three primaries full, about 15,700 UploadPart requests with 1,000-byte names exhausted their reserves. Listings and 9% to 13% of the deletes then got 503.

**Cause.** `needsIndexSpace` listed the commands that need space, and omitted parts, lock edits and repeated delete markers.

**Fix.** Every client command needs space, except deletions, paging and the removal of a lock. A part below 64 KiB that gets `SlowDown` is not abandoned.
The tester's script then listed throughout, and deleted 1,200 of 1,200 keys.

**Failed attempt.** With the refusal alone, the abandonment of the refused parts exhausted the reserves.

**Cost.** Those writes get `SlowDown`. The small refused parts stay, outside the usage, until their upload closes.

Other failed writes [had the same effect](failed-writes-exhausted-the-reserve.md).

**Tests.** `TestOnlyStepsOfADeletionNeedNoIndexSpace`, `TestFullShardAcceptsOnlyDeletes`.
The latter's lower bound of 513 accepted keys had become 481, because its 32 uploads were still uncommitted when the disks filled. It now waits for their commit.
