# A stalled move suspended the repair of its partition

**Found by** a model tester.

**Symptom.** Two nodes died during a rebalance. Objects of moving partitions kept a single copy until `node-out-after` aborted the moves.
An empty disk was likewise not refilled before the move of each partition had ended.

**Cause.** Outage scans, surveys and the repair of changed keys all left a joint partition to its move. A move copies once, and its verification
needs every record primary of the new list.

**Fix.** None of these jobs skips a joint partition. Scans and retries repair the current list, so they depend on no device of the new list, and their
copies stay listed after an abort. Changed keys are repaired on the new list, where the writes go, and are inspected again after each failure or start
of a device of either list. A change of availability makes the retry of incomplete keys due within 30 s, where it used to wait for the backoff.

That alone left objects `degraded`, because the health refers to the new list, which a small partition received only after the synchronization of its records.
So the node now adds those copies also while a record primary is down.

**Rejected.** Aborting a move when a device goes down would discard its work at every restart, and needs the controllers.

**Cost.** During a fault, a device that is about to leave the list receives copies too.

**Tests.** `TestOutageIsRepairedDuringStalledMove`, `TestEmptyDiskIsRefilledDuringStalledMove`, `TestStalledMoveFillsItsReachableDevices`
and `TestWritesDuringStalledMoveAreRepaired`.
