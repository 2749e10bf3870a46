# A lazily unmounted device wrote into the bare mount point

**Found by** a model tester. After `umount -l` of a running device, PUTs of 2 MiB succeeded and `verify` found nothing. A restart with the disk mounted hid the copies. With five such disks, all 60 objects were unreadable.

**Cause.** The log and the index kept working through open descriptors, while `MkdirAll` created `blobs/ID` by path on the parent filesystem. If the other directory held an old copy of the device, segments, tables and removals
went there too. A read of an intact blob failed as unreadable.

**Fix.** `pinnedFS` records the device and inode numbers of the device's directory and of its index when they are locked. It compares them after each call by path, and also before each change. A difference takes the device offline.
The query of the free space passes through it, so an idle device notices by its next heartbeat.

**Rejected.** `Mkdir` of only the last component covers an empty mount point, but not an old copy in it. Paths relative to a descriptor would need a copy of Pebble's file type, which it does not export.

**Cost.** Two `stat` calls for each file that is opened, and four for one that is created or removed.

**Test.** `TestReplacedDirectoryTakesDeviceOffline`.
