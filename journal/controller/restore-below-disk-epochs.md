# A restore without the nodes' catalogs reused epochs and IDs

**Found.** A model tester began and aborted moves after a backup, and restored it after the loss of all system disks. Those partitions answered 503
for good, while `status` said that data was available and `partition rebuild` refused them. A model's reading found the reuse of IDs.

**Cause.** The disks had promised ballots of later placement epochs than the restored ones. The gaps of a restore were constants, so two restores of
one backup issued the same bucket IDs, and a new bucket could show the objects of a dropped one. Device IDs had no gap.

**Fix.** Such a partition is the critical finding `placement_lost`, and `partition rebuild` accepts it. The gaps of the ring epoch and of tenant and
bucket IDs grow with the age of the backup by the leader's wall clock, up to five years. A restore that may have dropped devices skips 4,096 device IDs.

**Cost.** These partitions need an operator's order. IDs after a restore are large.

**Rejected.** Raising every placement epoch. A voter's disk can look the same after an aborted move as after one that completed to a node
that the backup lacks. The former voters would then serve old records without an error.

**Still open.** Two forced restores of one backup can rarely issue the same device or [node IDs](reused-node-id.md).

**Tests.** `TestPlacementThatARestoreHasDiscardedIsReportedAndRebuilt`, `TestTwoRestoresOfOneBackupIssueDifferentIDs` and `TestForcedRestoreSkipsTheIDsOfDroppedDevices`.
