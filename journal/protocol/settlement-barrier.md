# A restricting change settles all earlier proposals before it returns

**Problem.** A [write in progress could take effect after a revocation](write-in-progress-outlives-revocation.md), because the first read after
the change settled the partition, and two voters could fail before it. The same late write kept a [`deleting` bucket](../s3/interrupted-delete-bucket.md) from serving reads.
Each read also ran its own settlement. With 150,000 changes since the checkpoint, 512 of them blocked a partition, and its node grew past 3 GiB.

The proof of impossibility assumed that a change cannot wait for every partition. It already did: it fails while any quorum lacks it.

## Which partitions to settle

Counts are computed for 240 nodes and two rings of 65,536 partitions. Only the last option was built.

| Option | Healthy cluster | Verdict |
|---|---|---|
| All | 131,072 rounds, and as many elections if they are idle | Too slow. |
| Every voter reports its promises | 917,504 entries at the leader | Settles the fewest with a silent node, but costs megabytes for each change. |
| Each primary accounts for its own proposals | 240 requests, no sync | Chosen. A silent node costs about 2,200 settlements, spread over all nodes. |

A primary keeps that account in memory. Storing it would cost a sync before each ballot's first proposal and after its last, and an old disk would lie.
So a start or a move costs one settlement of each affected partition, which the leader runs in the background.

The leader calls the nodes. A long poll by the nodes would need no connection in that direction, but adds idle traffic, and a delay after each change of leader.

## What the prototype had missed

- **Ring changes.** A primary that has left a list can answer after the change, and its successors before it. So all nodes answer in one ring epoch.
- **A silent primary that runs.** It can win the next ballot with an old catalog. So the quorum of a settlement must have its revision, and then refuses that primary's writes.
- **A superseded process** is asked nothing. Voters now refuse its Prepare.
- **The limit of 64 ranges** drops the oldest gap first, which is that of a round that stalled while later ones succeeded. Waiting for the silent primary would block the change with one
  node down, and one wide unproven range would make acknowledged writes answer 503. The coordinator instead proposes the records between the gaps again.
- **The shortcut for a merge with all primaries** ignores former primaries. A settlement for the barrier always lists its ranges, once for each ballot.
- **A read before the merge** can find a proposal in another quorum, and complete it after the settlement. That now waits for the holders of key locks.

## Measurements

PutBucketVersioning through boto3, beside 4 connections of PUTs. Each cell is five consecutive requests of one run. The machine had 32 cores and a load average of 70 to 79 from other work.
No baseline was run. With a silent node, the earlier release also waits for its catalog lease, and then 250 ms until the node is marked down.

| State | 5 nodes, 256 partitions | 14 nodes, two rings of 16,384 |
|---|---|---|
| Healthy | 16 to 34 ms | 40 to 69 ms |
| Two nodes paused | 2,997 ms, then 260 to 278 | 2,588 ms, then 591 to 1,069 |
| Two nodes killed | 2,730 ms, then 261 to 270 | 2,446 ms, then 595 to 981 |

## Shared settlements

A coordinator runs one settlement at a time, in a task of its own, and keeps the result. Canceling the scans of callers that had timed out was
rejected: a scan longer than the timeout would never finish. The 512 reads now all succeed within 2 s.
