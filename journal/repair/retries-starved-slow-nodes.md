# Retries took all the time of slow nodes, and their moves stopped

**Found by** a model, in [runs with 48 nodes](../measurements/48-nodes-with-slow-ones.md) of which three had 2% of a core. After 8 minutes 35 moves and 189 unconfirmed partitions remained.
A slow node got about 100 inventories a second, and refused nearly all of them.

**Cause.** Such a node is often suspected, and is marked down for a few seconds again and again. Each of these events caused more work for it.

| Mechanism | Fix |
|---|---|
| A suspicion ended the wait for an inventory, a put, or a round of a checkpoint or move. The node still served the request | They wait until their timeout, or until the device is marked down |
| Each suspicion, mark and return made the retry of incomplete keys due, and reset its delay | After a slow attempt, only a restart does |
| A failed checkpoint was repeated in every pass, with a survey of its changes | A delay of up to 30 s |
| Each partition had its own delay, so their sum had no bound. Removals of surplus copies added their surveys | Each process has a delay for each late device |
| Each mark as down surveyed the first page of all partitions of the node. These were surveyed again on its return, which caused the next mark | That survey waits 15 s |
| A round of a move had 10 s, however often it had timed out | Its timeout doubles, and the repetitions run beside the other moves |

No rule for evidence has changed. A device that is not asked counts as silent, so a move needs its copies on handoffs, and a surplus copy stays.

**Rejected.** Marking a slow node down for good: the health would not be `ok` either, and a partition with two such voters and a lost one would have no quorum.
Long timeouts for all work: each pass waits for its slowest partition, so one slow node would set the pace of the whole repair.

**Failed attempts.** The waits, the delay of checkpoints, and a retry that ignored only suspicions left 45 moves after 5 minutes. The marks as down still reset the delays.
When the removal of surplus copies waited too, it outlasted the daemon's lease, lost its permit, and repeated the same reads.

**Cost.** A paused node delays the steps in progress until it is marked down, which undoes part of an [earlier change](../performance/tail-latency.md). After a link has healed, a retry can take 32 s.

**Tests.** `TestMoveToSlowNodeFinishes`, `TestRepairWaitsForSuspectedHolder`, `TestCheckpointWaitsForSuspectedPrimary`, `TestFlappingHolderDoesNotShortenRetryDelays`,
`TestRestartOfSlowHolderEndsRetryDelay`, `TestFailingCheckpointsBackOff`, `TestBriefOutagesCauseNoSurvey`, `TestRepairSendsFewInventoriesToLateDevice`.
