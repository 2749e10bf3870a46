# Bottlenecks on 30 to 1,000 nodes

The method and the resulting figures are in [first-release-scaling.md](first-release-scaling.md). The rate of each RPC method per node,
divided by the rate of S3 requests, found more than CPU profiles did. Every figure here is one run.

## Empty disks were under pressure

30 nodes of 2 cores fell from 14,000 to 9,000 operations per second after 10 s. Each committed 9.3 MB/s for 57 PUT/s, and
removed blobs as fast as it trashed them.

Wrong guesses: long histories of popular keys (shortening them changed nothing), and the removal log. The cause was a
filesystem of 252 GB with 20 GB used and 24 GB available. That is under 10% free, so each device compacted at 1/32
garbage, flushed its index continuously and emptied its trash after 5 s. The size is now used plus available bytes, as in `df`.

| Per node | Before | After |
|---|---|---|
| Committed bytes per PUT | 163 kB | 13 kB |
| Probes per GET | 8.9 | 3.4 |
| Node CPU per operation | 3.0 ms | 1.3 ms |
| Cluster throughput, of 14,375 offered | 10,372 | 14,361 |

The second build also had the next change and cheaper blob lookups, and its sample fell between garbage passes, so the gains are not separated.

## Jobs that visit each partition

At 25,000 PUT/s, a cold partition out of 65,536 gets 3 writes in 30 s. Its checkpoint costs 34 requests, and each of 12
holders reads a quorum of 5 before it trashes a fragment.

| Option | Result |
|---|---|
| Batch requests per peer | Not built. A node sends each of 239 peers about 4 such requests per second, so batches need long delays inside a checkpoint. |
| A longer `checkpoint-interval` | Not chosen: it also delays busy partitions and small clusters. |
| Lengthen the interval with the number of pending partitions, up to 4 times | Chosen. By calculation, 2.8 times fewer checkpoints and over 3 times fewer garbage reads at 240 nodes. |

The first version also lengthened it for busy partitions, which doubled the work after a crash. It now applies only
below 128 changes, and while all primaries are reachable.

## A ballot request before every PUT

At 240 nodes each node served 120 `register.observe` per second for 104 PUT/s. A gateway that writes 104 times a second
needs 20 minutes to see each of 131,072 partitions once. A miss now returns all ballots of the coordinator's device, at most
every 15 s. In the simulation, 100 first writes need 5 requests instead of 97. This has not been measured at 240 machines.

## A restart proposed every recent change again

A node with about 5 million replicas was killed 80 s after a saturating load. It was not ready 50 s later. Another node's commit
queue was full, its memory reached 1.6 GB, and 2% of the GETs got 503.

The recovery's quorum excludes the restarted primary, so it has a handoff that holds nothing, and no change since the
checkpoint appeared to be on a quorum. With 500 changes before the crash and 10 after it:

| Variant | Records proposed again |
|---|---|
| Only skip the changes that the restarted device still holds | 500: the ballot's own merge also lacked that device |
| Only end the recovery's ballot after the activation | 510 |
| Both | at most 20 |

That was not enough on real machines. With 2.4 million objects beyond the checkpoints, a restart still caused 3.1 million
proposals and took 3 minutes. The probable cause, not confirmed: each new ballot republishes its changes to the listing feed, whose quorum
reads resolve them while the restarted primary is still recovering.

[catch-up-cost.md](../performance/catch-up-cost.md) has the causes and their fixes.

## Reads waited for a destroyed machine

When two of 240 machines were destroyed, a few hundred GETs at most took 3 to 9 s. They ended as the last moves committed,
which suggested joint quorums. That was a coincidence: it was also 15 s after the failure, the transport's silence timeout.
Every live device had refused the read's old placement epoch, so the reader asked the dead one and waited. It now starts again
with the new ring. In the simulation the old code failed such a read at its deadline. A killed process refuses
connections at once, which is why the rehearsal with `kill -9` missed it.

## A listing shard stopped splitting

After a crash during a split, erasing the abandoned target took 3 minutes, and the source kept growing. The erase outlasted its
request, and each retry started another on the same keys. One now runs at a time, with 4 batches in flight. Its gain was not measured by itself.

## Bursts of catalog changes

At 1,300 CreateBucket per second, followers fell over 1,024 revisions behind and fetched snapshots, which were evicted
during their download. The delta history now holds 16,384 revisions, still within 4 MiB.
100,000 buckets were then created without an error or a failed download.

## Idle polls read every bucket

With 100,000 buckets an idle node used 4.6% of a core, 80% of it in the daemon's poll. A poll that finds no scan due is now
valid for 1 ms per bucket, or until the catalog changes. The gain was not measured.

## The index was not compressed

Two of five nodes used Pebble's fastest compression under the same load, up to 4.8 million replicas each.

| | Compressed | Not compressed |
|---|---|---|
| Index | 1,739 and 1,775 MiB | 3,520 to 4,587 MiB |
| CPU time of the whole load | 2,308 and 2,740 s | 2,420 to 2,975 s |
| Disk reads per second under cold GETs | 11,000 and 11,600 | 12,000 to 15,400 |
| The same at 1.5 million replicas | 3,000 and 3,500 | 6,200 to 7,000 |

## An oversized shard could not split

A shard that had missed splits during faults chose its median. The copy lasted until 262,144 captured changes ended it, and
erasing the target took over 2 minutes, during which the shard grew further. A split now starts with at most 262,144 entries to move.
This has only run in the simulation.

## Not fixed

- A split waits for the erasure of the previous abandoned target.
- At 240 machines an operation costs twice the CPU time that it does at 30, because messages share no packets.
  [overload-recovery.md](../gateway/overload-recovery.md) removes most pings, which were a part of that.
