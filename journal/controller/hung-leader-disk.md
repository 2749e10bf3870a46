# A hung disk on the leader stopped the control plane

**Found.** A model tester hung the syncs of the leading controller. No other took over within 90 s.

**Cause.** hashicorp/raft sends heartbeats from goroutines that never touch the disk.

**Fix.** After 10 s in one write, a controller sends no more entries or heartbeats, ends its term's work, and reports itself as not
ready and not voting. It also exits on SIGTERM without waiting for the disk.

**Cost.** A single write of over 10 s causes an election.

**Tests.** `TestLeaderWithStalledDiskIsReplacedAndReturns`.
