# A disk that was emptied after a discarded move voted as intact

**Found.** A model, by reading. On real processes it moved all data to five new nodes, emptied the disks of the former voters, and restored an earlier backup
without the nodes' catalogs. All 32 GETs got 404, and `status` showed no loss. In the simulation, one such disk let a [restored move](restored-moves.md) be aborted.

**Cause.** An emptied disk records the partitions in which it is a voter at that start. A restore makes it a voter of others, whose records and promises it lost too.

**Fix.** If the catalog has a restore or lacks the disk's latest loss, a voter of a current list or a restored move has lost data unless, since that loss, it was refilled or has
promised a ballot as a new member. A promise of a discarded epoch [counts in no quorum](move-after-discarded-placement.md). Each request checks the rule, so no restart is needed.

An election asks only a quorum. So a once-emptied disk that joins a list asks for the current ballot within about a second, and promises it.
On real processes, three such disks then served all 64 objects by themselves after a restore.

**Failed attempts.** The first fix extended the loss at a start, if the catalog lacked it. It missed [forks](forked-disk-losses.md) and [unrecovered replicas](../protocol/unrecovered-disk-losses.md).
The second had no such promise, so an ordinary restore made handoff voters count as lost. Storing the ring epoch of the loss instead would fail after a fork, whose sides share epochs.

**Cost.** One request and one commit for each list that a once-emptied disk joins. If it misses that second, and a restore precedes or follows, it counts as lost until it recovers.
The quorum that completed the move is not affected. After a restore, `status` and the quorum gauge treat each recovering node as they treat one that has ever lost a disk.

**Tests.** `TestDiskEmptiedAfterADiscardedMoveConfirmsNoRestoredMove`, `TestFormerVotersEmptiedAfterADiscardedMoveReportLostData`,
`TestFirstRequestAfterARestoreFindsTheLossOfAFormerVoter`, `TestFormerVotersWhoseLossTheCatalogLacksServeNoRead` and `TestVotersThatJoinedAfterTheirLossKeepTheQuorumAfterARestore`.
