# Three states that waited for an operator

Each had an expected-failure test, which is now inverted.

## A move whose next list has lost a quorum of disks

A recovery needs an intact quorum of each list, so the partition answered 503 although its current list had every record.

| Option | Result |
|---|---|
| Recover from the current list alone | Not built. It is sound for a move that no restore precedes, but about 15 quorum checks of the register would each need the exception. |
| The catalog records the epoch of each loss | Not built. It misses the observed case, in which a loss from an earlier, aborted move still covered the partition. |
| **Heartbeats name the affected moves, and the scheduler aborts** | An abort is always safe outside a restore, so a wrong report costs only time. |

The move starts again only after its joining devices have stopped reporting. At most f devices of the next list have then lost data, so the abort does not repeat.

## A start without a reply

A node forgot the incarnation of a device before it asked for the next, so that its own request would not look like another process. After a timeout it
could therefore not resume. It now keeps that incarnation in a second table, which permits a resume and is ignored by the check for another process.
If the request was committed, callers name the later incarnation and are refused, as for any superseded process.

## A leader with a slow disk

With syncs of 1 s on the leader and 0.3 s on one follower, no majority is fast enough for a transfer. The leader's log was saturated by its own
bookkeeping: each second, one write of two syncs for each peer's applied index, and one for each query.

- The applied indexes now share one write. While the disk is slow they wait for the next entry.
- A query asks a majority for its term instead of appending. `raft.VerifyLeader` was not used, because it passes through the loop that waits for the disk.
  A refusal that must include earlier attempts still appends.

Together, `status` takes 1 to 18 ms and CreateBucket 10 s, in one run on a busy machine. They were not measured apart. One sync per append would halve
the rest, but changes the log's format, and was left out.
