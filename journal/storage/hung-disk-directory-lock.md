# A hung disk kept the other disks from opening

**Found.** A model tester started a node with one frozen and one healthy disk. It exited and blamed both.

**Cause.** Pebble's `Lock` creates the lock file under one mutex of the whole process.

**Fix.** On Linux a device takes an open file description lock, which needs no such mutex. It also excludes the lock of earlier releases.

**Cost.** None.

**Tests.** `TestHungLockFileDoesNotBlockOtherDevices`, `TestDirectoryLockExcludesLockOfEarlierReleases`.
