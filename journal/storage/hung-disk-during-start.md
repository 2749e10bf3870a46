# A node exited if its only disk hung during the start

**Found by** a model tester, who froze the disk for 18 s between its opening and the storing of its incarnation.

**Cause.** Only the opening waited for a hung disk. The later steps failed after 15 s.

**Fix.** Until the node has started, the watchdog fails no device, and a start in which no disk answers is repeated. So a node whose disks all hang keeps waiting, and logs that.

**Tests.** `TestStartIsRetriedForHungDiskButNotForFailedDisk`, `TestMustWaitPostponesStall`.
