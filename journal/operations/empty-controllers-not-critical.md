# Empty controllers were not critical

**Found.** A model tester restarted all controllers with empty directories while the nodes ran. `status` said `attention` (`not_initialized`),
and no critical alert fired.

**Cause.** A poll at revision 0 is an offer for a restore, and never reached the check for a fork. An empty leader also exported no `ringstore_cluster_halted`.

**Fix.** Once a node has offered a catalog, the leader reports `catalog_forked` and sets that metric. The advice omits the backup, because there is no state.

**Cost.** The finding and its alert also appear during a planned restore, between the controllers' start and the command.

**Tests.** `TestEmptyControllersReportTheCatalogOfANode`, `TestEmptyControllersAreNotAskedForABackup`. The scenario's restore now waits for this finding.
