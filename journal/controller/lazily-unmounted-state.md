# Controllers and nodes wrote their state into a bare mount point

**Found by** a model's reading of the code. After `umount -l` of three controllers' data directories and a compaction, a restart with the disks mounted lost acknowledged catalog revisions.
A node likewise wrote `catalog.log` into the mount point.

**Cause.** Appends use an open descriptor, but compactions and snapshots create files by path. All later appends went to the new file.

**Fix.** Both record their directory's device and inode numbers, and compare them before and after such a write, as a [device](../storage/lazily-unmounted-device.md) does. A controller also compares them
once a second, and exits on a difference. A node counts as down until the directory is back.

**Cost.** Two `stat` calls for each save. A node whose state directory was deleted or replaced needs a restart.

**Tests.** `TestControllerExitsAfterItsDirectoryIsReplaced`, `TestReplacedDataDirectoryLosesNoEntry`, `TestReplacedStateDirectoryAcceptsNoRevision`.
