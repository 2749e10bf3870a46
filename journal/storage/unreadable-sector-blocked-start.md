# One unreadable sector failed every start of its device

**Found by** a model tester.

**Symptom.** An unreadable sector in a small blob, or in an unused part of `wal`, made `Open` fail with `input/output error`, also after repair had replaced the copy.

**Cause.** The replay and the loading of the ring returned every read error. Only a checksum mismatch took the paths that keep the rest.

**Fix.** A failed read is repeated block by block with `O_DIRECT`, and an unreadable block counts as zeros. `Open` still fails if both ends of the file are unreadable too,
because cutting the log for a loose cable would lose data. If the log continues inside a bad block, `Open` overwrites that block as a whole: an append or a truncation would have to read it.

**Cost.** None on an intact disk.

**Tests.** `TestBadBlockOfUnflushedLogDoesNotPreventOpen`, `TestUnreadableBlockInReplayedBlobCostsOnlyThatBlob` and `TestUnreadableLogIsNotCut`.
