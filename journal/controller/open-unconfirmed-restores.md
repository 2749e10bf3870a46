# Open: faults after a restore without the nodes' catalogs

**Found by** the model that fixed the related cases. Another model wrote the tests, and attempted no fix. Each test is expected to fail.

| Symptom | Cause and earlier attempts | Test |
|---|---|---|
| The returned original disks of a lost quorum need a rebuild | [A disk cannot be told from its image](original-disks-after-restore.md) | `TestReturnOfAReplacedDiskIsRecognizedAfterUnconfirmedRestore` |
| A move to dead nodes needs a rebuild | [No abort is safe](restored-moves.md) with the evidence that is stored today | `TestMoveIsAbortedAfterARestoreUnlessItsCommitMayBeLost/no_node` |
