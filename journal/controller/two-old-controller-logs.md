# Two old controller logs elect a leader

**Found.** A model tester stopped controller C, committed changes on A and B, stopped everything, reverted B, and started B and C.
Their leader lacked the changes, and A adopted its state.

**Why it stays.** The disks of B and C are exactly those of a history in which power failed at the time of B's image and A died for good.
There they must elect a leader, because the controllers survive the loss of one of three. No rule of theirs can tell the two apart.

**Failed attempt.** Restarted controllers voted without a missing one only after some node had polled them. On real processes the case above then
recovered without a restore, because A returned before the nodes. But with the nodes started together with B and C, it forked as before. And two
intact controllers without running nodes elected no leader, so `status`, `controller backup` and `token create` failed. That breaks the promise to survive one loss.

**Partial fix.** That leader already [acknowledged no change of a bucket or key](rolled-back-controllers-acknowledged.md) before most nodes had polled, but
`bucket list` and `key list` showed its old catalog. From cluster version 3, its replies to administrators say that the catalog is unconfirmed, and the
commands that answer from the catalog wait as changes do. `status`, backups and the commands that recover from a loss of nodes do not.
On real processes both lists now fail, and the first informed node causes `catalog_forked`.

**Cost.** After a restart of all controllers, those commands fail after their timeout while most nodes are down.

**Still open.** The leader is elected, and A adopts its state, so the cluster needs a restore. A change that no node received is lost without a finding.

**Tests.** `TestAdministratorWaitsUntilNodesConfirmTheCatalog`. `TestRolledBackAndLaggingControllersElectNoLeader` expects the failure.
