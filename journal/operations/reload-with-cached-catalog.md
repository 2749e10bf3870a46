# A reload directly after `device add` failed

**Found by:** A model, by reading the code; a model tester reproduced it.

**How it showed.** A node that had been paused for a second answered that the cluster has no such device.

**Cause.** The reload used the cached catalog.

**Fix.** It fetches the current catalog first. Cost: without controllers, a reload waits 15 s before it uses the cached one.

**Test.** `TestReloadKnowsDeviceThatWasJustAdded`.
