# A move let the voters of a discarded placement serve old objects

**Found.** A model tester moved all data to other nodes after a backup, overwrote it, and restored that backup without the nodes' catalogs.
The partitions answered 503 with [`placement_lost`](restore-below-disk-epochs.md) until one node joined. Then 144 of 200 GETs returned overwritten values.

**Cause.** The only protection was that no ballot of the restored placement could exceed the voters' promises. Any move starts an epoch above them.

**Fix.** A restore records the epochs that it skips in the catalog. A voter whose promise lies among them refuses every Prepare and [every read](restored-moves.md)
until the partition has a later rebuild order, whatever has started the move.

A minority with such a promise needs no order. Each list that chose a record had a quorum of promises, so a quorum of intact voters without one shows that none was chosen.

**Cost.** One range in the catalog for each restore. The moves of such partitions [wait for the order](discarded-moves-used-limits.md).

A catalog below cluster version 3 cannot hold the range, so [such a restore activates that version](restore-below-version-3.md).

**Tests.** `TestMoveDoesNotRecoverADiscardedPlacement`, `TestActiveVotersOfADiscardedPlacementElectNoCoordinator` and `TestRestoreRecordsSkippedEpochs`.
