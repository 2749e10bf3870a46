# Open: faults after a restore without the nodes' catalogs

**Found by** the model that fixed the related cases. Another model wrote the tests, and a third examined the fixes below without building one. Each test is expected to fail.

| Symptom | Cause and earlier attempts | Test |
|---|---|---|
| The returned original disks of a lost quorum need a rebuild | [A disk cannot be told from its image](original-disks-after-restore.md) | `TestReturnOfAReplacedDiskIsRecognizedAfterUnconfirmedRestore` |
| A move to dead nodes needs a rebuild | [No abort is safe](restored-moves.md) with the evidence that is stored today | `TestMoveIsAbortedAfterARestoreUnlessItsCommitMayBeLost/no_node` |

**Returned disks: no fix is safe.** Of five nodes, A, B and C start on empty disks, and a backup follows. D and E are down from then until the restore.

1. In one history, the controllers and the state directories are lost, and the original disks return after the restore.
2. In the other, the originals return first, recover, and acknowledge a write. After the same loss, images from before their return start.

The backup and all five disks are equal in both, and counting the three disks as intact loses the write in the second. `TestCopyOfAReturnedDiskIsOldAfterRestore` gives the
controllers the same input as the expected failure, and requires the opposite answer. Only an operator knows the history, and `partition rebuild` is that statement.

**Moves: a fix is possible for most cases.** A primary could store a mark on a quorum of the current voters before it reports a move as finished. An unmarked quorum would then prove that no commit followed.
That adds a synced round to every move. The mark must also survive the recovery of an emptied voter, and be assumed for moves of earlier releases; a mistake in either revives old objects.
A marked move would still need the rebuild, which loses nothing if the move never completed. So it was not built.
