# Health as positive evidence

## Problem

`status` summed gauges that each node's daemon had stored: the objects that it had found degraded, and the scans that it had
begun. A daemon that did not run found nothing, so the sum was 0 and the health `ok`. With one of five daemons stopped, three
disk replacements, each gated by `status --wait`, lost 29 of 600 objects. The count of lost objects also vanished with its node.

## Options

| Where the evidence lives | Node loss | Leader change | Cost |
|---|---|---|---|
| Node's disk, summed from heartbeats | Unknown, and the lost count drops until a new scan | Holds after 1 s | Every change of the first primary, also a 5 s restart, scans all of its partitions again |
| Leader's memory, reported again by nodes | Holds until the leader changes | As above | 131,072 entries sent again at each election |
| Replicated ledger (chosen) | Holds | Holds | One entry for each partition, and one Raft entry for each batch of up to 64 results |

Summing the table takes 7.6 ms for 240 nodes and 2 x 65,536 partitions (`BenchmarkSumSurveys`, on a loaded machine). By arithmetic,
240 daemons that fetch their 546 entries every 10 s make 48 requests a second. Only the first option was not built; none of the
others was measured against it.

The evidence needs no hash. The placement epoch fixes the list and loss generations only grow, so their sum identifies the state.

## Decisions within it

- **A new ring is surveyed like any other.** Evidence by construction would save about a second at the first start, but it is a second
  way to become `ok`, and an upgraded cluster needs the full survey anyway.
- **A move carries its evidence over.** Otherwise each moved partition is read a third time, and a rebalance is never `ok`. An abort
  does not: writes of the joint phase went to the other list.
- **A sequence number orders results and requests.** A survey that began before `verify` found a missing copy must not confirm it.
- **Recent writes.** A survey says nothing about later writes. They meet the write rule, but on 12 nodes a cold write during a restart
  has 11 fragments. So after a device event, `ok` waits until every primary has a checkpoint over the writes that it held.
  The first version took the daemon's report that it had inspected its work list. The simulation refuted it three times: a delayed report
  replaced a newer one (2% of the seeds), a superseded process took the report, and the list omitted a partition during an election, which
  gave a false `ok` in about 1 of 600 seeds. The node's own markers need no report, and also cover records that were on a bare quorum.
- **The early checkpoint waits 2 s.** Taken at once, it preceded the heartbeat at which primaries note their writes. Under load, `ok` then
  waited for the regular checkpoint: 32 s after each of three crashes.
- **The heartbeat must be newer than the command.** A wrong guess was that ledger evidence alone makes `status --wait` sound. For 5 s after
  `systemctl stop`, the node is not marked down and its old evidence holds, and the runbook calls `status --wait` in exactly that window.
  `status` now takes up to a second longer. The age counts on the leader's clock from the collection: counted from the receipt, a heartbeat
  that had waited for a paused leader vouched for a dead node.
- **Counts are the maximum of the ledger and the nodes' gauges.** Checkpoints must continue without controllers, so the node still stores
  what its daemon has found. Putting every count into Raft would make the temporary owner of a short outage hand its partitions back with
  counts whose keys nobody knows, which forces a scan.
- **Only the process that has counted may lower a count.** The first version let any daemon of the reporting node lower it to what that node
  had stored. The simulation with cloned nodes found a false `ok`: a superseded process had stored the count, so the real node had none.

## The suspected loss in the move's verification

A key with any lost blob had its listing error cleared, so that a lost manifest would not block a move for good. The error could have
another cause. With a lost version and an open upload whose part records timed out, the move was reported although no part had been
copied (`TestLostVersionDoesNotExcuseUnlistedParts`). Nothing was removed, because removals need their own evidence. But the parts stayed
on the old list only, short of a copy if that device was dead. Now an error is cleared only if every failed read was of a lost blob.
