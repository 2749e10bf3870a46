# A rollback renewed a spent allowance

**Found.** A model tester reverted the controllers after a purge had spent an allowance, and restarted all nodes. A second purge spent
it again.

**Cause.** Spending made no catalog revision, so restarted nodes had no evidence of it.

**Fix.** From cluster version 3 on it makes one, and such a rollback is a fork. So does each 1/16 of a breaker's hourly limit, which
a rollback renewed in the same way.

**Cost.** One revision for each permit under an allowance, and a restore after such a rollback.

**Rejected.** Storing cluster time on the nodes: they learn it only every 3 s. A revision for every permit: each costs a sync on all nodes, and a day's
expiry would push the other revisions out of the chain of 8,192 hashes. Taking every unverifiable catalog for a fork: each restore and long outage would cause one.

**Still open.** Cluster time and smaller counts roll back, and a fork below the chain is missed (`TestRollbackThatNoCatalogShows`).

| Remainder | Why the controllers cannot detect it | What would |
|---|---|---|
| Cluster time, after all nodes have restarted | Every disk equals that after a power failure at the time of the copy, from which they must continue | Nothing completely: a value that nodes store at intervals only shortens the step back |
| Under 1/16 of a breaker's limit | No catalog differs from those after that power failure | A sync on a quorum of nodes before each permit, rejected above |
| A node over 8,192 revisions behind | Its hash is equally unknown whether it forked or not | A chain without a bound, in every process |
| A node from before a restore | The same | Keeping the earlier chain. But the only remedy is another restore, which selects the same branch, so the finding would stop the controllers and recover nothing. |

In the last two cases the node keeps its catalog as `catalog.log.revision-N`.

**Tests.** `TestRollbackOfBreakerCountsIsAFork`, `TestRollbackOfSpentAllowanceIsFoundByRestartedNode`. `TestRollbackWithinOneRevisionRenewsNoAllowance` now runs at cluster
version 2, where its premise holds.
