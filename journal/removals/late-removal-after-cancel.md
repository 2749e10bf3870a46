# A removal took effect after its purge was cancelled

**Found by** two model testers, independently. A third found the same for `empty-trash` and `expire-upload`.

**Symptom.** A node was cut off during a purge or an expiry. The operator cancelled or paused it, restored the trash and read every object. When the node
returned, up to 32 objects entered the trash with their old `TrashedAt`, and after a long outage they were destroyed at once.

**Cause.** The permit was checked when the command was evaluated. The proposal then waited on the coordinator's disk, and its next ballot completed it, as Paxos permits.

**Fix.** An update by a node first has an intent chosen, and is evaluated afterwards. Every quorum thus holds the intent or a later record, and a read of the
intent has it replaced under a higher version. That needs no clock, no catalog and no further voter. Three guards cover a key that nobody reads:
voters refuse the proposal after 20 s or a change of the bucket; a new coordinator drops it if a quorum lacks it; and completing it restarts the trash retention.

| Rejected | Reason |
|---|---|
| Give removals a `Record.Revision` | A returning node has an old catalog, and a pause or a setting changes no bucket. |
| Always drop an old removal | It may have been chosen. Undoing an `empty-trash` would reference freed blobs. |
| Answer 503 until a quorum lacks it | The usual failure of a coordinator leaves a chosen record on two of four voters, and no such quorum exists. |

**Cost.** One more round and sync for each removal and restore. Each record has one more byte. Intents need cluster version 3.

**Tests.** `TestProposalFromBeforeChangeDoesNotAlterWhatWasReadAfterIt`, `TestRemovalThatIsCompletedLateGetsWholeRetention` and `TestVotersRefuseRemovalThatArrivesLate` in `internal/domain/object`.
`TestSimulationWithCutsOfIdlePartitions` fails for 11 of its 48 seeds on the commit before the fix.
