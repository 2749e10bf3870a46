# A backup from before cluster version 3 gave stale reads

**Found.** A model, by reading. On real processes, it restored a backup of b0d198e without the nodes' catalogs after all data had moved and been
overwritten, and joined a node. 27 of 32 GETs returned overwritten values.

**Cause.** The restored catalog had version 2, which cannot hold the [skipped epochs](move-after-discarded-placement.md) or the floors of IDs.

**Fix.** The restore activates version 3 in its own revision if all processes support it, or if the silent, forked and starting nodes hold a quorum of some
list. Without such a quorum no move can have completed unseen. All 32 GETs then got 503 until the rebuild.

**Failed attempt.** The first fix trusted the catalog of a node that waits to start. A model tester reverted the nodes' state directories and left one node
absent. The version stayed 2, and 20 of 32 GETs returned overwritten values. Only a node that has followed a leader since its start, and so offers a cluster time,
has a catalog as new as its disks. That fix also ignored the next list of a joint placement, as a model found by reading.

**Cost.** In the second case the restore refuses while a server of an earlier release is connected, and absent ones must be upgraded before they return.

**Restores by earlier releases.** They record no range. A model restored a backup from during moves with b0d198e, upgraded all processes and ran `ring abort --all`:
64 of 64 GETs returned old bodies, before and after the activation. But every release sets the `UnlistedEpochs` of all devices to the epoch of its restore, and skips at least 1,024 epochs.
Only a restore leaves a placement older than the entry of one of its devices. So the activation of version 3 now adds that range, and until then
upgraded controllers neither commit nor abort a move from before it. In both cases no GET was then answered until the rebuild, which returned all 64 new bodies.
Such a move waits for the activation, for which a lost node must be revoked.

**Open.** A move that starts before the activation still lets the former voters serve, unless upgraded nodes have reported the partition to upgraded controllers.
`TestMoveStartsBeforeTheActivationWithoutReportsOfItsVoters` is expected to fail. No complete fix is possible: the restoring leader can start and commit that move, and earlier nodes
then vote in it, before any code of this release runs. Their new promises replace the discarded ones, so nothing remains to detect. The range also lacks
all but the latest such restore, and any discarded epochs beyond the first 1,024.
`TestActivationRecordsEpochsOfTwoRestoresByAnEarlierRelease` is expected to fail.

**Rejected.** Storing the range under version 2: earlier controllers compute another digest, and earlier nodes vote regardless. Holding the moves
that the nodes report: a move can start before their first heartbeats. Starting no move until the activation: that waits for the drain of a lost node, which needs moves.

**Tests.** `TestActivationRecordsEpochsThatAnEarlierReleaseSkipped`, `TestActivationTakesNoDrainForARestore`, `TestMoveThatAnEarlierReleaseRestoredIsNotAbortedBeforeTheActivation`,
`TestRestoreWithoutNodeCatalogsActivatesTheHighestVersion`, `TestRestoreWithoutNodeCatalogsNamesOutdatedProcesses`,
`TestRestoreWithNodeCatalogsActivatesTheCommonVersion`, `TestRestoreWithCatalogsOfStartingNodesNeedsClusterVersion3` and `TestSilentQuorumOfTheNextListMayHideAMove`.
