# How a controller with an old or empty disk rejoins

## Problem

Raft assumes that a disk never forgets. Controllers A and B commit a change while C is down. B comes back from an
old image while A is down. B and C elect a leader without the change, which may be a ring epoch or a revoked key.
hashicorp/raft has no defence, and B cannot tell from its own disk that anything is wrong.

## Options

1. **Membership changes.** The leader demotes a starting controller and promotes it after it catches up. Rejected on
   paper. With three controllers every restart passes through a group of two voters, which one more lost disk stops for
   good. It also does nothing when there is no leader, which is the case above.
2. **Wait for all controllers whenever there is no leader.** Safe, but with one controller dead, a restart of either
   other one would stop the control plane until a restore. Rejected on paper.
3. **A gate in the Raft transport.** The membership never changes. A starting controller neither gives nor requests
   votes until it has applied an entry committed after its start. Without a leader it relies on its peers' durable
   records of its applied index, and votes only for the most complete log that it can see.

We chose 3. It also leaves addresses out of the Raft state, so a replacement is only an empty disk with the same ID.
It costs each controller one probe and one small synced write per peer per second.

## Details that reading the library showed

- Its replication backoff grows to 10 s, for which a returning controller would stay without a vote. The transport
  retries AppendEntries every 100 ms instead.
- Linearizable reads commit an empty entry, shared by concurrent callers.
- A command carries the term in which it was decided. Otherwise a leader that lost and regained leadership could
  commit an epoch without waiting for the permits of the leader in between.

## Evidence

`TestControllerThatLostDataDoesNotVote` runs the sequence above. With the detection disabled, the old-disk case elects
a leader and fails. The empty-disk case still passes, because an empty log is refused a vote separately.

A one-off run put 3 real controller processes through 25 faults, mostly on the leader, while 4 clients created
buckets. All 5,162 creations succeeded and were in the final catalog under the acknowledged IDs.

| Fault, 5 times each | Slowest CreateBucket |
|---|---|
| SIGKILL and restart | 3.1 s |
| SIGSTOP for 7 s | 6.1 s, the client's attempt timeout |
| Emptied disk | 3.9 s |
| Image taken 2 s earlier | 4.7 s |
| SIGKILL of all three | 2.8 s |

## Wrong guess

The election timeout was first 500 ms. When 240 nodes restarted on one machine (load average 328), the controllers lost
their leader. It is now the library's default of 1 s; that run has not been repeated with it.
