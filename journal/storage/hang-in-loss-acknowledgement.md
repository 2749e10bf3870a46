# A damaged disk that hung late in the start blocked its node

**Found by** a model tester, who hung a disk without a write-ahead log just after its incarnation was confirmed.

**Cause.** The start cleared the disk's loss flags without a timeout.

**Fix.** The node starts without a disk that takes over 15 s for that, and restarts the device once it answers. If all disks hang, it keeps waiting.

**Cost.** Such a device needs another incarnation.

**Test.** `TestHangInLossAcknowledgementOmitsDisk`.
