# An emptied disk whose partitions left before it recovered voted as intact after a restore

**Found.** A model tester, in a case that the fix for [discarded disk losses](../controller/discarded-disk-losses.md) had not examined. It broke P2.

**Steps.** Use five nodes, a hot bucket and `checkpoint-interval=2s`.

1. Write 64 keys, and run `removals pause` and `controller backup`. Do steps 2 to 4 for nodes 2, 3 and 4 in turn.
2. Join and approve a new node. Stop the old node, and empty its disk.
3. Pause the other nodes with SIGSTOP, which prolongs the recovery as a large device would. Start the old node, kill it after 2 s, and resume the others.
4. Run `node remove` for the old node, start the new one, and run `ring progress --wait`. Then start the old node again.
5. After 4 s, overwrite all keys. Kill all nodes, empty the controllers, and run `controller restore --force` with the backup.
6. Start only nodes 2 to 4. After 15 s, read all keys.

**Result.** In one run, all 64 GETs got 404. `status` showed no loss, and `verify` counted 0 objects and exited with 0. In one run that also started nodes 0 and 1,
the GETs timed out after 6 s, and `status` showed `placement_lost`. The control, which empties each disk after its moves, was not run.

**Cause.** A replica that had left its list was activated without being refilled, and its `ActiveIncarnation` then claimed a recovery.

**Fix.** Only the activation of a voter is stored, so [the rule for restores](../controller/discarded-disk-losses.md) applies. One that an earlier release
stored is ignored if the replica has no promise. The steps above then answered no GET, and `status` was `critical`.

**Cost.** Such a replica is activated again at each start. If it rejoins the list and restarts within about a second, it counts as lost until it recovers.

**Tests.** `TestUnrecoveredFormerVotersReportLostDataAfterARestore`, `TestActivationOutsideTheListEndsNoLossOfAnOldDisk`,
`TestActivationThatAnEarlierReleaseStoredOutsideTheListEndsNoLoss` and
`TestActivationOutsideTheListDoesNotUndoALaterSuspension`.
