# A rollback renewed a spent allowance

**Found.** A model tester reverted the controllers after a purge had spent an allowance, and restarted all nodes. A second purge spent
it again.

**Cause.** Spending made no catalog revision, so restarted nodes had no evidence of it.

**Fix.** From cluster version 3 on it makes one, and such a rollback is a fork. The breakers' counts still take no revision.

**Cost.** One revision for each permit under an allowance, and a restore after such a rollback.

**Rejected.** Storing cluster time on the nodes: they learn it only every 3 s.

**Tests.** `TestRollbackOfSpentAllowanceIsFoundByRestartedNode`. `TestRollbackWithinOneRevisionRenewsNoAllowance` now runs at cluster
version 2, where its premise holds.
