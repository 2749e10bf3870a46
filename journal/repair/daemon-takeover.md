# Taking over from a silent daemon

## Problem

All background work of a node was requested by its one daemon. While that was paused, the node's partitions had no repair,
checkpoint, move or removal. Daemons have no authority and no disk, so any of them can do the work. The question was who finds whom.

## Options

These were compared by arithmetic; only the last was built.

| Option | Idle traffic at 240 nodes | Half of the daemons paused | Needs controllers |
|---|---|---|---|
| Each daemon serves its silent successors | 1 poll each | One daemon serves up to 120 nodes if the paused ones are adjacent | No |
| Each daemon probes all nodes every 30 s | 1,900 requests a second; 33,000 at 1,000 nodes | Even | No |
| The leader assigns substitutes | None | Even | Yes, but checkpoints must continue without them |
| The node runs the jobs itself | None | Even | No, but daemons would gain a node's authority, and a pause would stop nothing |
| The node recruits the least loaded of 16 random daemons (chosen) | 1 local poll each | Even; a round fails with probability 2^-16 | No |

With one running daemon among 240, a search takes up to 15 rounds, or 30 s, after the timeout of 15 s.

## What the fencing needed

Removals needed one change: the lease must belong to the caller, no longer to the node. Epoch, permit and evidence are as before.

Repair progress needed more. After a reload, a daemon's memory replaced what the node had stored, which was right while only one daemon
wrote. A resumed daemon would have erased the incomplete objects that its substitute had found and then covered by a checkpoint. Each entry
now names its writer, and a foreign unfinished entry starts a new scan.

## Severity

A silent daemon without a substitute is `attention`. With one it is a note and an alert. Keeping it at `attention` would block every
runbook that waits for `ok`, although redundancy is confirmed, and would teach operators to skip the gate.
