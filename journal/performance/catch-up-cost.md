# The cost of a catch-up

**Problem.** At 4.8 million replicas per node, a killed node needed over 170 s to vote again, and a peer reached 5.1 GiB.
Faster checkpoints ([listing-catch-up.md](../listing/listing-catch-up.md)) help only while all primaries are up, because an absent one stops them.

**Trial.** 5 nodes and the generator on 8 cores of a shared machine, data in memory, 256 partitions, sequential 64-byte PUTs through
1,000 connections throughout. Each figure is one run, and the PUT rate (2,000 to 13,000 per second) varied with the machine's other work.
[first-release-scaling.md](../measurements/first-release-scaling.md#density) has the runs on separate machines.

| | `004b772` | `69cecbe` |
|---|---|---|
| One node down for 15 s: time until it votes | 17.0 s | 2.7 s |
| Records proposed again | 18,300 | 1,900 |
| One down for 120 s, and another killed for 5 s, 8 s after the first restarts: times until they vote | 100 s; over 200 s | 6.0 s; 9.5 s |
| Records proposed again | 709,000 | 8,200 |
| Highest node memory | 637 MiB | 327 MiB |
| Highest listing backlog | 842,000 | 6,400 |

## Options

| Option | Result |
|---|---|
| Refuse writes above some number of changes since the checkpoint | Not built. With a primary or a daemon down, it would turn a tolerated fault into an outage. |
| Checkpoint without the absent primary | Not built. That primary would need an Install of each partition, whose cost follows the stored objects, and the read rules assume that all primaries took part. |
| Make the expensive steps independent of the checkpoint | Chosen. Only a scan of the change indexes still grows with its age. |

## Changes

They were timed only together. Each one's own gain is a count from a scripted test (`internal/register/catch_up_test.go`, `internal/daemon/repair_changes_test.go`).

| Cause | Change | Gain |
|---|---|---|
| A new coordinator's quorum has a handoff that holds nothing, so no change since the checkpoint looked chosen. | Accepts carry the sequence number through which their ballot is chosen. It is kept for each ballot, because an older ballot's minority proposal is not chosen. | 1 re-proposal after 300 writes, not all of them |
| It also fed all those changes again. | The coordinator waits for the feed every 64 proposals, and accepts carry the result. | At most 130 of 1,000 keys |
| A returned primary that took over proposed again all that it had missed. | It copies those records, which are known to be chosen. | At most 1 re-proposal for 300 |
| A primary killed between two primaries' commits was behind the checkpoint, and so needed an Install. | A further round marks the primaries as repaired, and a marked one adopts the checkpoint. The seal is no such proof: an old disk can have the seal without the repair. | No Install; 3 or 5 more requests per checkpoint |
| A recovery's quorum may have the other handoff than the missed writes did, and then copied all of them first. | It counts every active voter. | No copy before the activation |
| Missed keys overflowed the daemon's 16 MiB, and it then scanned all objects. | It reads them from the change index again. | No scan, also after the daemon restarts |

Three bounds have no measured gain: a merge resolves its uncertain keys whenever it has 1,024; changes that the feed dropped are
published again one page at a time, since all at once could be dropped forever; and a device queues at most 8 batches of copies.

**Wrong guess.** The plan was to bound the changes since a checkpoint. The first trial showed that they already were small, about 9,000 per
node, and that the recovery still took 17 s, for one partition.

The first version of the last change forgot a misplaced object until its primary returned, so it missed the failure of the handoff. A read of
the code found that, not the simulation. Any change of a device's availability now repeats the inspection.

## At 15 million replicas

5 machines of 8 cores under saturating PUTs. One node is paused for 10 s, and then three are killed for 10 s each, 25 s apart, so that
their catch-ups overlap. Each row is one run on the same cluster, which grew.

| Cumulative change | Replicas per node | Seconds until each node votes | Highest memory | Records that the first node proposed again |
|---|---|---|---|---|
| The changes above | 15 million | 8.8, 29.1, 11.6 | 1,239 MiB | 82,000 |
| The coordinator recovers other nodes, a failed copy is repeated and not proposed, an activation carries the watermarks, and `GOGC` falls to 50 | 19 million | 10.2, 22.8, 39.6 | 1,103 MiB | 3,000 |
| At most 128 unanswered accepts at a slow voter, and lookups use a partly rebuilt record filter | 22 million | 12.2, 13.4, 14.2 | 882 MiB | 8,000 |

**Wrong guess.** The second row removed the re-proposals and gained no time. The first node was simply short of CPU: until its record
filter is rebuilt, each new key costs an index lookup (23% of its profile, and 6% for the scan). Handoffs hid that from the clients, so
they did not slow down, and its accepts queued until the transport refused requests. The other nodes' recoveries waited in that queue.

Pebble's cache is on the Go heap, so the default `GOGC` doubled it. Under steady writes at 16 to 17 million replicas, the lower value took nodes from
730 to 790 MiB down to 650 to 720 MiB. They were also restarted in between, and its cost in CPU time was not measured.

**Not built.** A record filter that survives a crash, which would save a scan of all records after each start. A search for surplus copies
that follows the missed writes: it still checks all blobs of a partition.

## Comparing all records

Checkpoints prove that the primaries agree, block checksums cover the index afterwards, and an old disk is caught by its markers. What remains is a
software fault, or a rebuild from a minority. A weekly comparison finds those. It has no digest tree: 15 million replicas a week are 25 records per second, and a tree would
cost something on each write. It compares versions, not contents, and names only keys to the coordinator, whose own quorum read selects the proposal.
