# A stopping leader abandoned a late transfer

**Found.** By a model, when the rolling restart test failed under load. Holding the syncs of the only follower reproduces a failed transfer.
The log of the original failure was not examined.

**Cause.** When Raft's attempt timed out, the leader tried each other controller once and exited, although the target might need its vote.
It also chose candidates by a probe up to a second old, so one late answer excluded a controller.

**Fix.** It probes again, repeats the transfer, and waits for a new leader, for up to three election timeouts. An ordinary election follows after that.

**Cost.** A leader whose peers are silent stops about 3 s later.

**Test.** `TestLeadershipTransferOutlastsSlowSyncs`. The second probe has no test of its own.
