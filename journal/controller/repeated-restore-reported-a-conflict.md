# A restore that had succeeded reported "the cluster is already initialized"

A model found it when `TestReconfigurationThatIsRolledBackIsAFork` failed under the race detector on an overloaded machine.

If the leader changes between the append of a restore and its reply, the client repeats the request. The next leader has the restored catalog and no
uploaded backup, so it refused the request before the state could recognize its ID.

`restoreBackup` now answers a failed attempt with success if the state holds a result for its ID. It costs nothing.
`TestRepeatedRestoreSucceedsAtTheNextLeader` shows it.
