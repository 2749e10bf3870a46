# After a restore, a move to dead nodes could not be aborted

**Found by** a model tester, on real processes. The three new nodes of a move were killed, and the controllers were restored with all five holders running.
`ring abort` had no effect, and every GET got 503.

**Cause.** The lost controllers [may have committed the move](restored-moves.md), and only the dead nodes would know.

**Fix.** The leader announces each commit in the catalog, and waits until most witnesses hold that. A catalog that they confirm therefore proves that its other moves
were not committed. The restore gives those a new epoch, and they continue as ordinary moves.

**Rejected.** Inferring it from the nodes being marked down: that misses nodes that fail together with the controllers.

**Cost.** One more revision and round of the witnesses for each epoch that commits moves. An announced move, or any move of an unconfirmed catalog, still needs a quorum
of its new list or a rebuild, because that list may hold the only copies of acknowledged writes.

**Tests.** `TestMoveIsAbortedAfterARestoreUnlessItsCommitMayBeLost` and `TestLeaderAnnouncesACommitAndSkipsAPromisedEpoch`.
