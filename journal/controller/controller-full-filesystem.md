# A controller exited on a full filesystem

**Found.** A model's check of the promises filled a controller's filesystem.

**Cause.** A failed write of a peer's log index ended the process, and hashicorp/raft panics if it cannot store a term.

**Fix.** An append is repeated until there is space. Meanwhile the disk counts as [hung](hung-leader-disk.md).

**Cost.** A leader with a full disk is replaced after 10 s, not at once.

**Tests.** The case `full` of `TestLeaderWithStalledDiskIsReplacedAndReturns`.
