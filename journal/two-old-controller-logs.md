# Two old controller logs elect a leader

**Found.** A model tester stopped controller C, committed changes on A and B, stopped everything, reverted B, and started B and C.
Their leader lacked the changes, and A adopted its state.

**Why it stays.** The disks of B and C are exactly those of a history in which power failed at the time of B's image and A died for good.
There they must elect a leader, because the controllers survive the loss of one of three. No rule of theirs can tell the two apart.

**What limits it.** That leader [acknowledges no change of a bucket or key](rolled-back-controllers-acknowledged.md) before most nodes have
polled, and the first informed node causes `catalog_forked`. Until then, commands and starting gateways read the old catalog. Refusing those
reads would also disable `status` and `partition rebuild` whenever most nodes are down.

**Test.** `TestRolledBackAndLaggingControllersElectNoLeader` expects the failure.
