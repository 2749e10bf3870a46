# A controller installed one snapshot in a loop

**Found.** A model tester delayed a replaced controller's first sync after its snapshot by 12 s. It never caught up.

**Cause.** The leader repeated the first entries after the snapshot. hashicorp/raft 1.7.2 compares their predecessor with the snapshot
only while that is the end of the log, so it refused them, and the leader went back to the snapshot.

**Fix.** The transport makes that comparison itself.

**Cost.** One `Raft.Stats` call for each batch of entries.

**Rejected.** `MonotonicLogStore`. By the library's source, it deletes acknowledged entries after the snapshot and keeps the cached
last index, so the comparison would still fail.

**Tests.** `TestRepeatedEntriesAfterInstalledSnapshotAreAccepted`.
