# Concurrent heartbeats could lower the Raft term

**Found.** A model's reading of hashicorp/raft. A test then showed it with two heartbeats and a slow sync.

**Cause.** The library handles heartbeats on the connections' goroutines, and compares and stores the term there without a lock.

**Fix.** Every heartbeat goes through Raft's main loop. The transport answers one of the current term at once, so a follower's slow
disk still deposes no leader.

**Cost.** A heartbeat of a new term waits for the main loop.

**Tests.** `TestConcurrentHeartbeatsNeverLowerTheTerm`.
