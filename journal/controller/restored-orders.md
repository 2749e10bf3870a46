# A restored backup reopened imports, links, purges and lifecycle rules

**Found by** model testers, on real processes, after the loss of all system disks. A finished import ran again and revived 10 of 10 deleted objects. A failover was
undone, and the former primary's overwrite and delete were applied. A model reviewer saw a canceled purge and a deleted lifecycle rule act after `removals resume`,
and a cluster version below that of the data.

**Cause.** A restore paused removals, but otherwise took the backup for the current catalog, although it knew that no node had confirmed it.

**Fix.** Such a restore marks every bucket as unconfirmed. It pauses imports and links, suspends lifecycle rules, cancels purge orders and keeps the trash,
until `controller confirm` or a new command for that order. It activates the highest cluster version of the controllers, which covers any disk and permits the mark.
[The runbook](../../docs/runbooks.md#confirm-a-restored-catalog) lists every field of the catalog.

**Rejected.** Aborting the import: it needs a new bucket even if the backup is a minute old. Fencing a restored primary: its clients could not write.
Reading the cluster version from the disks: older disks do not store it, and the first node to start would decide.

**Cost.** One more step in the runbook. A forced restore in the middle of a rolling upgrade needs the remaining processes upgraded. The records keep no marks after `finish`,
so [the disks must show](finished-import-after-restore.md) that an import had ended.

**Tests.** `TestRestoreSuspendsOrdersUnlessTheNodesConfirmIt`, `TestRestoredImportWaitsForConfirmation`, `TestConfirmationUndoesNoLaterDecisionOnALink`,
`TestRestoredPurgeNeedsANewOrder`, `TestUnconfirmedBucketExpiresNothingAndKeepsItsTrash` and `TestRestoreWithoutNodeCatalogsActivatesTheHighestVersion`.
