# A node with a failed state directory kept its partitions

**Found.** Two model testers failed or hung the state directory of one node and changed a bucket. A fifth of all PUTs failed, under `ok`.

**Cause.** A node publishes no revision that it cannot persist. It still sent heartbeats, and callers waited for it to catch up.

**Fix.** After 5 s without a successful write, the node sends no heartbeat, is not ready, and answers a record request with a newer revision
as an unreachable device would. A catalog sync and the shutdown no longer wait for the hung write.

**Rejected.** Reporting its devices offline, which advises the operator to replace healthy disks.

**Cost.** The node's healthy disks are unused until the directory works again.

**Tests.** `TestNodeWithFailedStateDirectoryIsNotReady`, `TestNodeSendsNoHeartbeatWhileStateDirectoryFails`, `TestCoordinatorThatCannotPersistCatalogYields`.
