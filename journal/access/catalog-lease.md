# Catalog lease

## Problem

A restricting change returned once every quorum contained a device that had it. A write that began afterwards, through a gateway and a
coordinator that both lacked the change, was refused by those devices, but the coordinator had already stored its proposal. With one voter
down, the next ballot cannot tell that proposal from one that was chosen before the change, and must complete it.

This was first filed as a permitted unknown outcome. It is a loss: a key that was revoked could delete an object, and a PUT after
PutBucketVersioning could destroy the version that it had to keep, with a 200 from its retry.
`TestWriteAfterRestrictingChangeIsRefusedWhileVoterIsDown` reproduces it. In the same state a command without effect, such as a failed
precondition, was answered with no check at all.

## Options

| Option | Cost |
|---|---|
| Ask a quorum before every proposal | Two rounds for each small PUT instead of one. |
| The change waits for all nodes | No key can be revoked while a node is down. |
| Store the proposal on the coordinator last | Not sufficient: a second voter may lack the change too. |
| A lease from the partition's quorum | At 25,000 PUT/s over 65,536 partitions, a partition has a write every 2.6 s, so many would find it lapsed. |
| A lease from the controllers, required for writes | Writes stop while the controllers are down. The design review rejected leases for this reason. |
| **That lease, and the quorum's check when it has lapsed** | One clock read for each proposal. A second round while the controllers are down. A restricting change takes up to 3.3 s just after a node has failed. |

The lease travels in the reply to the heartbeat. It runs from the leader's last committed tick, not from the reply, so a deposed leader
cannot extend it and a renewal needs no Raft entry. Voters still check each Accept, so a lease that is wrong because of a faulty monotonic
clock gives the earlier behaviour and no worse.

The whole-stack simulation now requires that no lease is live below a change that has returned, and that a write follows the versioning
state of every change that returned before its call.
