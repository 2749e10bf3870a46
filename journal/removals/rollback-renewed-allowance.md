# A rollback renewed a spent allowance

**Found.** A model tester reverted the controllers after a purge had spent an allowance, and restarted all nodes. A second purge spent
it again.

**Cause.** Spending made no catalog revision, so restarted nodes had no evidence of it.

**Fix.** From cluster version 3 on it makes one, and such a rollback is a fork. So does each 1/16 of a breaker's hourly limit, which
a rollback renewed in the same way.

**Cost.** One revision for each permit under an allowance, and a restore after such a rollback.

**Second fix.** After a rollback within one revision and a restart of all nodes, cluster time went back by 28 s on real processes, and 1,640 removals
passed a limit of 1,600. From cluster version 3, each node now stores cluster time, and shows it in its polls. A leader that learns of a later time raises
each breaker to the highest counts that take no revision. The same run then lost 1.7 s, and the breaker tripped at 1,556.

**Its cost.** One unsynced write of 24 bytes on each node every 3 s. For an hour after such a rollback, a breaker can trip up to 1/16 below its limit.

**Still open** (`TestRollbackThatNoCatalogShows`):

| Remainder | Attempt | Result |
|---|---|---|
| The seconds since the nodes stored the time, and under 1/16 of a breaker's limit in them | A revision for every permit | A purge of 5,000 objects took 34 revisions instead of 8, each with a sync on all nodes. At that rate, 1.2 million removals push every other revision out of the chain of 8,192 hashes, which hides real forks. |
| A node over 8,192 revisions behind | Every catalog that the chain cannot verify is a fork | The tests of restores timed out. The rule cannot tell a fork from a long outage or from any restore. A chain without a bound, in every process, was not built. |
| A node from before a restore | A revision above the restored one is a fork | On real processes, two nodes that returned after a forced restore stopped the controllers for a loss that the operator had accepted. A second restore did not bring the lost tenant back. |

In the last two cases the node keeps its catalog as `catalog.log.revision-N`. The only remedy for a finding would be another restore, which selects the branch of most nodes again.

**Tests.** `TestRollbackOfBreakerCountsIsAFork`, `TestRollbackOfSpentAllowanceIsFoundByRestartedNode`, `TestRestartedNodeShowsARollbackOfClusterTime`,
`TestRestoreKeepsTheStoredClusterTime`, `TestRollbackWithinOneRevisionRenewsNoBreakerLimit`. `TestRollbackWithinOneRevisionRenewsNoAllowance` now runs at cluster
version 2, where its premise holds.
