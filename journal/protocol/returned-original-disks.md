# Original disks that returned after a start on empty ones restored no quorum

**Found.** A model tester started three of five nodes on empty disks, and then followed the advice of `quorum_lost` to bring back the originals.
Every partition still answered 503, and only a rebuild ended that.

**Cause.** The empty disk confirms a new incarnation, so the original is below the recorded position, and counted as old in every partition.

**Fix.** The controllers remember the last four replaced disks of a device, and describe a returning one in the catalog. The recovery decides
[for each partition](../../docs/recovery.md#restarts), because in a large cluster the empty disk has voted in most. A replacement votes only after a quorum
has stored its incarnation, or after a change of the list, so the absence of both proves that it has not.

**Cost.** A field in the catalog, the controller state and the status reply. The first two need cluster version 3, also at the start on the empty disk.

**Limit.** A disk that was once a replacement has no activation in a partition that moved to it since its last start. It does not count there, and a rebuild is needed.

**Rejected.** Deciding for the whole device, which helps only if every partition has lost its quorum.

**Tests.** `TestReturnedDisksRestoreTheQuorum`, three tests of disks that must not count beside it, and `TestReturnOfAReplacedDiskIsRecognized`.
