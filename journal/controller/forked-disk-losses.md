# After the restore of a fork, emptied former voters voted as intact

**Found.** A model tester, in a case that the fix for [discarded disk losses](discarded-disk-losses.md) had not examined. It broke P2.

**Steps.** Use five nodes, a hot bucket and `checkpoint-interval=2s`.

1. Write 64 keys, run `removals pause`, and stop nodes 0 and 1.
2. Run `controller backup`, and take snapshots of the controllers' directories.
3. Join and approve nodes 5 to 9, run `node remove` for nodes 0 to 4, start the new nodes, and run `ring progress --wait`.
4. Restart nodes 2 to 4 with empty disks. After 3 s, overwrite all keys.
5. Kill all processes. Revert the controllers to the snapshots, and start them with nodes 0 and 1. After 8 s, start node 2, which reveals `catalog_forked`.
6. After 3 s, empty the controllers. After 3 s more, run `controller restore --yes` with the backup, and then again with `--force`.
7. After 3 s, start every stopped process except those of nodes 5 to 9. After 7 s, read all keys through node 2.

**Result.** Two of two runs failed: 58 GETs returned old bodies and 6 got 404, then 56 and 8. `status` showed only the paused removals, and `verify` exited with 0.
In one run that kept the disks, no GET was answered within 6 s, and `status` reported the discarded moves.

**Cause.** The earlier fix applied only if the catalog lacked the disk's loss, but `mergeStarts` keeps the losses of a discarded branch.

**Fix.** [One rule](discarded-disk-losses.md) that ignores the catalog's losses. It also covers a node that runs through the restore, which a model found by reading.
The steps above then answered no GET, and `status` was `critical`.

**Tests.** `TestEmptiedFormerVotersReportLostDataAfterTheRestoreOfAFork` and `TestRunningFormerVotersReportLostDataAfterTheRestoreOfAFork`.
