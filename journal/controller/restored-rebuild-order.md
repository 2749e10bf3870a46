# A restored rebuild order permitted a second rebuild

**Found by** a model tester. It took a backup while rebuild orders were open, moved all data, and emptied the drained disks. After a forced restore without the
nodes' catalogs, the empty former voters rebuilt every partition by themselves: 64 of 64 GETs returned NoSuchKey, and `status` said `ok`.

**Cause.** A restore kept open orders, although the lost controllers had closed them. An open order waives the quorum of intact voters.

**Fix.** Every restore closes all open orders. The same steps now give 503 and `quorum_lost` until an administrator orders a rebuild.

**Cost.** A rebuild that a restore interrupts must be ordered again, unless its partition has a quorum of intact voters.

**Limit.** A leader of b0d198e keeps the orders. [An upgraded leader ends them](../removals/order-restored-by-earlier-release.md).

**Tests.** `TestRestoredOrderPermitsNoSecondRebuild` and `TestIntactQuorumRecoversAfterARestoreHasEndedItsOrder`.
