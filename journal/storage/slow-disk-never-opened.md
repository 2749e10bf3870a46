# A slow disk was taken for a hung one while it opened

**Found by** a model tester. A disk with syncs of 5 s served, but after a restart its node abandoned the opening.

**Cause.** Only some steps of the opening reported progress, so several syncs in a row counted as 15 s of silence.

**Fix.** During the opening, every slow system call that returns reports progress.

**Test.** `TestSlowCallOfOpenShowsProgress`.

## The node then waited for that disk

**Found by** a model tester. With syncs of 10 s on one disk, the whole node stayed down.

**Cause.** An opening that made progress had no timeout.

**Fix.** A node's start abandons an opening 15 s after another device has opened. The device restarts as after a hang, and that opening only needs progress.

**Rerun.** With one such FUSE disk and one healthy disk, the node was ready after 16 s, and the slow device started after 260 s. Without the fix, the node was not ready after 90 s.

**Cost.** A healthy device that needs 15 s more than another opens twice, and is offline meanwhile although its node is ready.

**Test.** `TestSlowDiskDoesNotBlockOtherDevices`.

## A faulty disk that opened first then kept the node down

**Found by** a model tester, in that unreleased fix. A healthy disk opened in 20 s. The other opened at once, and then hung or failed. The node never started.

**Cause.** The abandoned device was closed, and only a started node restarts devices.

**Fix.** It stays open until the node has loaded its services. If all other disks hang or fail before that, the start is repeated with it.

**Rerun.** The node started after 46 s with a frozen disk, and after 20 s with EIO. A failed load of replicas was run only as a Go test.

**Tests.** `late_devices_test.go`.
