# A forced restore issued a node ID again

**Found.** A model tester joined and revoked a node after a backup, and forced a restore without the nodes' catalogs. The next node got the same ID,
and the revoked host displaced it.

**Cause.** The next ID was the length of the list of nodes.

**Fix.** From cluster version 3, such a restore skips 1,024 node IDs. The floor is in the catalog, because `node add` chooses IDs before it asks the controllers.

**Cost.** Slices that node IDs index grow by as much. So the gap cannot grow with the age of the backup, and a second forced restore of the same backup
repeats the IDs of the first (`TestTwoForcedRestoresOfOneBackupIssueDifferentNodeIDs`).

**Test.** `TestForcedRestoreSkipsTheIDsOfDroppedDevices`.
