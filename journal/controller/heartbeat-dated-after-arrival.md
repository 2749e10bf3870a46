# The last heartbeat of a dead node counted as new

**Found.** By seed 1700000174 of `TestOperator`, which a model ran. `status` said `ok` 0.8 s after a node and its disk were destroyed.

**Cause.** A node dates a heartbeat with the leader's last clock reading plus its own elapsed time. Its monotonic clock had jumped ahead since that reading,
so the heartbeat had a negative age. It passed as newer than the command until the node was marked down.

**Fix.** The leader lowers the collection time to the time of arrival. That costs nothing.

**Test.** `TestHeartbeatAgesAfterAJumpOfTheNodeClock`.
