# An abort after a restore let the former voters serve old objects

**Found.** A model tester backed up during moves to five new nodes, let them complete, overwrote or deleted 64 keys, and restored without the nodes' catalogs.
After `ring abort --all`, or the removal of the new nodes, [`placement_lost`](restore-below-disk-epochs.md) vanished and all 64 GETs returned old bodies.
A model then found the commit and the read below by reading. With the former voters paused during the restore, 64 of 64 GETs returned old bodies.

**Cause.** After the discarded commit, only the voters of the next list had promised a [skipped epoch](move-after-discarded-placement.md). The abort dropped that list.

**Invariant.** If a discarded placement has chosen a record, a quorum of some list of the restored placement has promised a skipped epoch. So until a rebuild order,
such a voter counts in no quorum, and no restored list is dropped before a quorum of its voters has shown that it holds no such promise.

| After the restore | Why the invariant holds |
|---|---|
| Election or recovery | Those voters refuse Prepare. An emptied disk has no vote before a recovery, [also if the restore omits its loss](discarded-disk-losses.md). |
| Read | It needs no ballot, so voters that had adopted the restored catalog without a restart served it. **Now they refuse reads too.** |
| Start of a move, and its abort | The restored list stays. |
| Commit of that move | Its report follows an election by both lists in the new epoch. |
| Abort of a restored move, by an order or because a device is removed or out | It dropped the next list. **Now it waits for the renewal.** |
| Commit of a restored move | A verification from before a discarded abort could drop the current list. **Now it waits for the renewal.** |
| Rebuild order | It keeps both lists, and the operator accepts the loss. No epoch of the scheduler precedes its end. |
| New ring | It has no restored list. |
| Another restore | It keeps the earlier ranges, and every joint placement is a restored move again. |

**Fix.** A heartbeat lists the restored moves in which each device is an active voter and has promised no skipped epoch. Once a quorum of each list has done so,
the scheduler **renews** the move: a new epoch with the same lists, which records the evidence and voids earlier reports.

**Failed attempt.** The first fix confirmed for each node. In a move between two disks of one node, the former disk then confirmed for the new one.
A model tester got 64 old bodies in 64 GETs after such an abort. A confirmation now counts only for its device, and only from its latest incarnation.

**Cost.** One more election and verification for each move that is in progress at a restore. If its next list has no running quorum, it cannot be aborted
until those nodes return, with empty disks and a rebuild if necessary. A revoked node first needs `node reweight`, which `status` advises, and which
makes its earlier certificate valid again. With five revoked nodes, those steps ended in `ok` with all 32 objects.

**Failed disks.** A model tester showed that cost after a restore with the catalogs of all nodes: with three dead new disks, 10 of 64 GETs got 503 after the abort.
A node now keeps the promises of a device that has stopped in memory, and confirms for it: that device has not voted since.
With three stopped new disks on real processes, all 64 GETs got 503 after the abort before this change, and none after it.

**Limit.** If those nodes are down, or have restarted without the disks, no safe abort is possible. Take a move whose next list has a silent quorum Q, and two histories.
In one, Q fails during the move. In the other, the lost controllers commit the move, only Q learns of that, and it acknowledges a write before it fails.
The backup and every running process are the same in both, and an abort loses that write in the second: it is the case `stopped` of `TestAbortDoesNotUndoAMoveWhoseCommitARestoreHasDiscarded`.
A mark on the current list before each commit would shorten the time in which both are possible, but not remove it, and adds a step to every move. It was not tried.
The catalogs of restarted nodes are no substitute for their disks: a node with a reverted state directory that has followed rolled-back controllers offers one that predates
them. [Announced commits](announced-commits.md) later separated the two histories if most witnesses take part.

**Rejected.** Refusing the abort only while heartbeats list the partition as discarded: those voters may be silent. Requiring a rebuild for every such abort:
one dead target would block a healthy partition's moves.

**Tests.** `TestAbortDoesNotUndoAMoveWhoseCommitARestoreHasDiscarded`, `TestRestoredMoveIsRenewedOnceItsVotersConfirmIt`, `TestActiveVotersOfADiscardedPlacementServeNoRead`,
`TestRestoredMoveToFailedDevicesOfRunningNodesIsAborted`, `TestFailedDevicesThatKnowADiscardedCommitConfirmNoRestoredMove`,
`TestDeviceConfirmsNoRestoredMoveForAnotherDeviceOfItsNode`, `TestOnlyTheLatestIncarnationConfirmsMoves`,
`TestRestoredMoveCompletesWithoutARebuildOrder` and `TestRestoredMoveToAStoppedNodeIsAbortedWithoutARebuildOrder`.
