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

**Open.** A restore by a leader of b0d198e records nothing, also in the middle of an upgrade, and a later activation cannot add the range. The catalog
keeps neither of its ends, and a range guessed from the gaps between placement epochs would contain valid promises. Upgraded nodes report such a partition, and the
scheduler then starts no move of it. A move that starts before those reports, or that the backup holds, still lets the former voters serve.
`TestActivationRecordsEpochsThatAnEarlierReleaseSkipped` is expected to fail.

**Rejected.** Storing the range under version 2: earlier controllers compute another digest, and earlier nodes vote regardless. Holding the moves
that the nodes report: a move can start before their first heartbeats.

**Tests.** `TestRestoreWithoutNodeCatalogsActivatesClusterVersion3`, `TestRestoreWithoutNodeCatalogsNamesOutdatedProcesses`,
`TestRestoreWithNodeCatalogsActivatesTheCommonVersion`, `TestRestoreWithCatalogsOfStartingNodesNeedsClusterVersion3` and `TestSilentQuorumOfTheNextListMayHideAMove`.
