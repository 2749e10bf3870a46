# Controllers that go back in time

## Problem

After all controllers reverted to a filesystem snapshot, a new bucket reused an ID, and purging it destroyed another bucket.
The leader refused the polls of nodes that were ahead, but only until its own revision had passed theirs. Separately, a
directory from before a restore could win an election in the new group, because its term was higher.

## Detecting a fork

| Option | Objection |
|---|---|
| Compare revision numbers | Blind once the controllers have caught up. |
| A random ID for each leader term | A virtual machine that reverts with its memory continues the same term. |
| A hash chain in the controllers only | A restore cannot tell which of two uploaded catalogs descends from the other. |
| The last 8,192 hashes in the catalog (chosen) | At most 72 KiB in each snapshot. An older node is taken to be behind. |

The verdict is a log entry, so it outlasts the leader and the node that showed it. Only a node can cause it: daemons have no
authority, and gateways persist nothing.

We considered treating a node's higher cluster time as a fork too, which would catch a rollback that loses no revision. A node
that missed a forced restore legitimately has a higher time, and would stop the cluster again. So a higher time only
causes a step, and ends the allowances ([control-path-review.md](../testing/control-path-review.md)).

## Leaving a fork

An automatic adoption of the nodes' catalog would be a second restore, without the operator's look at the missing nodes. So the
way out is the restore. It used to take the highest revision, which may be on the controllers' own branch:
`TestRolledBackControllersRefuseChangesUntilRestored` gives that branch 20 more. It now takes the history that most nodes hold.

Requiring a report from every node would make `--force` routine at 240 nodes. Requiring only those listed as up passed a backup
that listed all as down. The rule is both: all that are up, and no quorum among the silent ones.

## Group identity

The identity cannot be an entry of the log, because it must be checked before any entry is accepted. It is a value in the store
and the first 8 bytes of each Raft stream. Discarding a directory as soon as another group has a leader is wrong: two old
directories can outvote the one that holds the newest state. It waits until most nodes hold that leader's catalog.
Groups that began in format 1 share one identity, so only the hash chain tells those apart.
