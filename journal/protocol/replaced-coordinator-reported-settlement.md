# A replaced coordinator reported its partition as settled

**Found by** a model's reading of the code.

**Symptom.** In a simulated cluster, its successor's failed PUT took effect after a revocation and a read, once two voters were down.

**Cause.** An idle coordinator reported its current catalog revision, without evidence that it still held the highest ballot.

**Fix.** It reports only a revision that it knew before a round that a quorum has accepted.
That alone left the test failing for 9 of 20 seeds: its own replica reported a settlement that the quorum had refused. Voters now learn the revision in a second round.

**Cost.** After a restricting change, the first read of an idle partition that lacks a primary waits for one sync.

**Tests.** `TestReplacedCoordinatorDoesNotReportSettlement`.
`TestRestartOfAllNodesDoesNotAlterWhatWasRead` refutes a related suspicion: a recovery after a power loss changes nothing that has been read.
