# What goes through the Raft log

## Problem

At 1,000 nodes the leader gets 1,000 heartbeats, 333 lease renewals and about 700 polls a second while nothing happens.
As log entries, the first two would keep three disks syncing without pause.

## Choice

A fact stays in the leader's memory if forgetting it can only delay a decision. The version with everything in the
log was not built.

| Fact | Where | After a change of leader |
|---|---|---|
| Heartbeat times, lease renewals | Memory | Every timeout starts again |
| Devices' log positions, cluster time | One entry a second for all nodes | About a second old |
| Finished moves | Memory | Nodes report again |
| The plan of a rebalance | Memory | Planned again: 3.4 s at 2^20 partitions |
| Permit decisions and breaker counts | One entry per permit | Exact |
| Outstanding permits | Memory | The new leader waits 3.3 s |
| New rings | In the entry, not rebuilt by each replica | Exact, also if a later release changes the solver |

The log commits 11,000 to 15,000 bucket creations a second from 256 clients, so one entry per permit is affordable.

## Wrong guesses

- We expected a held poll to be free. `BenchmarkScale` idled at 0.5 cores with 480 followers and 1.0 with 2,000. The
  profile was almost all socket calls and scheduling. The transport pings a connection that has an unanswered call,
  three times per poll.
- msgp's `limit arrays` also bounds byte strings. With a limit of 65,536, the first snapshot above 64 KiB was refused.
  `TestFollowersReceiveTheCatalog` now sends a snapshot and a delta above 1 MiB.
