# A device whose name was reused could not be opened again

**Found.** A model tester ran `device replace NODE disk0 disk0` on three of five nodes and restarted them. They refused their intact disks, and no object was readable.

**Cause.** A name was free as soon as its device was removed, and a node opened a directory only as the newest device with that name.

**Fix.** A node also opens a directory as an earlier, undrained device of the name. From cluster version 3 on, the controllers refuse the name of a
device that runs and is not drained, because the new one could not start beside it. The name of a device that is down stays available for the replacement of a dead disk.

**Cost.** That command now fails while the old disk runs.

**Tests.** `TestUndrainedDiskOpensAfterItsNameWasReused` and `TestNameOfARunningDeviceIsNotReused`.
