# What remembers that an object needs repair

## Problem

The daemon has no disk and may be killed at any time. A write with 10 of 12 fragments must still be completed, and the cost
must follow the changes: a node of the archive has a copy of 15 million (hot) to 60 million (cold) objects.

The change index lists keys until the next checkpoint. That looked sufficient, but a checkpoint needs only the 5 record
primaries. With cold position 7 down, checkpoints continue, and the keys that lack fragment 7 leave the index.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| No checkpoint until every changed object is complete | One lost object, full disk or absent node of 12 stops checkpoints, and with them tombstone reclamation and drains. |
| Scan a node's partitions after each of its restarts | A rolling upgrade surveys every cold object 12 times. |
| A durable queue of keys on the node | One more write for each degraded PUT, during an outage, and no bound on its size. |
| **Keys in the daemon's memory; counts and a scan cursor per partition on the node** | A daemon that restarts during an outage scans the affected partitions. |

A healthy cluster stores nothing. The entry need not be replicated: its node is a primary of the partition, so if it loses its
disk or stays down, that fault itself starts a scan.

A scan is tied to a digest of the primaries' lost incarnations and long outages. So no message ends a loss, and a second loss
during a scan starts it again. The price is a needless survey when responsibility passes to a node that has not scanned for an old
loss. That survey must not fill the handoffs during a short outage, so scans use handoffs only after `repair-after`, or for a
blob that lacks two copies.

## Verifying a move

A node that only checks the daemon's work can fail forever, because new writes with 10 fragments keep arriving behind the
daemon's cursor. So the node adds the copies that its own survey finds missing, and keeps its own cursor.

An unreadable blob is lost only if it would stay unreadable with every silent device back. Otherwise it blocks the move,
because the old list may be the only record of where its fragments are.

## Result

One run with 14 nodes, 1,024 partitions per policy, 10,000 objects (half cold, 5% of 300 KiB, the rest 4 KiB) and
`checkpoint-interval=5s`, on a machine with a load average near 100. `verify` ran every 6 to 11 s, so the times are coarse.

| Fault | Start of the first `verify` with no degraded or misplaced object |
|---|---|
| A node killed under 500 PUT/s, then restarted | 8 s after the restart |
| A disk emptied | 9 s after the restart |
| `node remove` under 500 PUT/s, 1,389 partitions moved | 11 s; the node was drained by 24 s |

During the move, with `verify` running too, the median latency of the open-loop load was 385 ms, against 12 ms before. The
throttle counts bytes, and does not see the record transfers and ballots of many small partitions. The causes were not separated.

## Idle cost

Each of the six jobs first had its own jittered timer. An idle daemon then used 1.74 ms of CPU per second. With one random
phase per process, shared by all jobs, it uses 0.62 ms (40 daemons, one run of 20 s each).
