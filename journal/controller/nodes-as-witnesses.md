# The nodes are witnesses of the controllers' history

**Problem.** A controller cannot tell that its disk is an old copy. Rolled-back controllers, or one of them beside a lagging one
([two-old-controller-logs.md](two-old-controller-logs.md)), served an old catalog to starting processes, and acknowledged starts, joins and
membership changes that the restore then lost. Three patches had each covered some commands: a wait of 3 s, a wait for most nodes, and an
exception that needed one node. None had a rule for writes, so no set of nodes was certain to hold an acknowledged change.

## Options

| Option | Result |
|---|---|
| A restarted controller votes only once all others answer | One dead controller and the reboot of another need an operator. A rollback of all is still missed. Rejected. |
| Keep each log's position in tmpfs | It covers only process restarts, and a disk is normally reverted with a reboot. Rejected. |
| Every new leader asks the nodes | The simplest. Each failover would wait for polls that hang at the old leader for up to 4 s, end all leases, and fail while most nodes are down. Rejected. |
| Only a leader that needed a restarted voter asks the nodes | Chosen. |

The earlier flag "this process has seen a confirmed leader" cannot decide that: a running controller may have missed what the other two
committed, and then wins with the vote of a reverted one. It may also have followed an unconfirmed leader, which overwrote its log.
So each vote says whether the voter's log ends in a confirmed term. The mark uses a field of Raft's reply that its protocol no longer
reads. A probe after the election would have added a round trip to each failover, and could not show which process had voted.

## The witness set

| Option | Result |
|---|---|
| A majority of the nodes of the current catalog | Unsafe. After growth from 5 to 11 nodes, the 6 new ones are a majority, and rolled-back controllers ask only the old 5. |
| Five fixed nodes | Three failures among 1,000 nodes stop all changes. |
| A majority in a majority of the zones | Two failed nodes stop a layout of 2 + 2 + 1. |
| The leader proposes each set | A set lags the starts by a tick, during which two failures can block a new cluster. |
| A function of the catalog; each former set must witness its own end | Chosen. A set is padded to 5, and no zone of three or more gets half of it. |

## What takes no revision

Leases, cluster time and up to 1/16 of a breaker's limit are not in the catalog. Witnessing them would cost an fsync on every node
for each tick. A confirmed leader instead assumes the worst: it ends the leases, charges the 1/16, and steps cluster time by up to a minute.
Surveys and allowances are discarded only if a node shows a later time, because a survey of every partition after each restart is too expensive.

A start waits for no majority, because its node persists the revision before it uses it, and a restore merges the starts of all sides of a fork.
Otherwise nodes that restart one at a time under running controllers would wait for each other.

## What stays

- The wait of three election timeouts for an absent controller was to be deleted. It is no longer needed for safety, but it spares a restore
  when the intact controller boots a second after the other two.
- A quorum of witnesses waits as long for the others. Controllers often share hosts, and so snapshots, with nodes.
- No command overrides the wait. A forced restore already does what the override would need: it skips the IDs, epochs and incarnations that lost
  revisions may have issued.
- A majority is not "every witness". If the holders of a change are all either down or rolled back, and half of the witnesses answer, the
  old catalog is served until a holder returns. Requiring all witnesses would make one dead node need an operator.

**Wrong guess.** The first version let ring epochs advance without witnesses, since every voter of a move persists its epoch. But the restore takes the
history of most nodes, so a move that a minority had completed would have ended as `placement_lost`. An epoch now waits for the witnesses of the revision before it.

## Cost

One controller of three is dead, and another is killed and restarted. The table has the time until boto3's next CreateBucket succeeds, with five nodes on a
machine that other work loaded heavily. Each figure is one run.

| Dead nodes | 3f63cf64 | Cluster version 4 |
|---|---|---|
| None | 5.4 s, 4.9 s | 5.4 s, 5.4 s |
| Two | 7.8 s | 13.0 s, which include the wait of 3 s for them |
