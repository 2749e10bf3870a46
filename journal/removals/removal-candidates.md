# Finding garbage

## Problem

A node holds 15 million objects, so the cost of collection must follow the changes. Seven of the twelve holders of a cold
object store no record, and a DELETE sends them nothing.

## Options

Only the last was built. The figures of the others are estimates.

| Option | Cost |
|---|---|
| Sweep all blobs. | 15 million quorum reads for each pass. |
| Follow the change index. | It is durable, but only record primaries have it, and it also lists new objects, which leave no garbage. |
| Send each replaced key to its holders, which list its blobs. | Quadratic. The trash keeps its storage keys and blob IDs are random, so a key that is overwritten 10 times a second has 2.6 million copies to skip after three days. This was our first design. |
| Send the IDs that the state machine retires. | One lookup for each replaced blob, and nothing for a new object. |

The IDs are hints in bounded memory. A full queue or an unreachable holder turns them into a mark on the partition. A restart
of a holder starts a sweep. The slow sweep finds what a killed coordinator had not sent.

## Cases that changed the design

- A tombstone can be reclaimed before the trash is emptied, and an absent key is no evidence. Restoring the blob would turn
  ordinary deletes into orphans, which trip the breakers. For a trashed or retired blob the node raises the fence without
  charge, and reads the record again.
- Ten polling jobs in each of 240 daemons would send 480 requests a second while idle. One poll returns the jobs that are due.
- Counts from the sweep would give the breakers limits that are a day old. One node for each bucket reads the listing index.

## Measurement

`ringstore dev` with 14 nodes, `checkpoint-interval=4s`, `trash-retention=3s` and `tombstone-retention=5s`, under
`ringstore bench -w put=9,delete=1 --keys 50000 --distribution uniform --rate 5000`. It was one run on a shared 32-core machine
with a load average near 70, and reached 2,900 operations a second, so only the shares are meaningful.

| Part of a 15 s profile of one node | Share of its CPU |
|---|---|
| Evidence of both removals: local lookups and requests | 4.9% |
| Reading records for probes, including those of repair | 4.1% |
| Planning, permits and building commits | 1.9% |
| Compaction of segments | 3.2% |

The shares omit the transport and the writes to the index. In that run each holder read a quorum, twice. The first
removal now [asks one replica](../measurements/sustained-load.md#the-background). The protocol model covers only evidence from a quorum, so the
simulation and three mutants check that rule.
