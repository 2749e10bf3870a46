# An emptied disk whose partitions left before it recovered votes as intact after a restore (open)

**Found.** A model tester, in a case that the fix for [discarded disk losses](discarded-disk-losses.md) had not examined. It breaks B3, O2 and O5.

**Steps.** Use five nodes, a hot bucket and `checkpoint-interval=2s`.

1. Write 64 keys, and run `removals pause` and `controller backup`. Do steps 2 to 4 for nodes 2, 3 and 4 in turn.
2. Join and approve a new node. Stop the old node, and empty its disk.
3. Pause the other nodes with SIGSTOP, which prolongs the recovery as a large device would. Start the old node, kill it after 2 s, and resume the others.
4. Run `node remove` for the old node, start the new one, and run `ring progress --wait`. Then start the old node again.
5. After 4 s, overwrite all keys. Kill all nodes, empty the controllers, and run `controller restore --force` with the backup.
6. Start only nodes 2 to 4. After 15 s, read all keys.

**Result.** In one run, all 64 GETs got 404. `status` showed no loss, and `verify` counted 0 objects and exited with 0. In one run that also started nodes 0 and 1,
the GETs timed out after 6 s, and `status` showed `placement_lost`. The control, which empties each disk after its moves, was not run.

**Cause, by reading.** `requestRecovery` activates a replica that has left its list, without copying anything. When the restore returns the partition,
its `ActiveIncarnation` is not below the incarnation of the loss, so `loadLoss` treats it as recovered.

**Fix to try.** None was attempted. Record in the replica's state that it was activated outside its list while it had lost data, and clear that when it next copies
the partition. `loadLoss` would treat such a replica as lost if it is a voter and has promised nothing since the restore. That changes a stored format.
Check that a partition can still move back to the device.

**Test.** `TestUnrecoveredFormerVotersReportLostDataAfterARestore` is expected to fail.
In the simulation, two emptied voters report lost data before their moves, and intact replicas after the restore.
