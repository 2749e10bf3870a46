# A drain was called safe while another node refilled an empty disk

**Found by** a model tester, in 2 of 2 runs.

**Symptom.** Another node died during a drain. 1 s after it returned with an empty disk, `node progress` said "safe", and 11 to 14 of 40 sampled objects lacked a replica. Nothing was lost.
In 1 of 7 runs, some polls said "safe" while that node was still marked down.

**Cause.** `node progress` trusted repair's counts, which lag a down mark, and read them only while a device was down. `node list` and `status --json` showed the drained flags as the verdict.

**Fix.** Every verdict needs `Status.FindRedundancyObstacle` to find nothing: no listed device is down, silent or cut off, recent writes are checked, and nothing is lost,
degraded, misplaced, unconfirmed or recovering. The commands wait for new heartbeats, as `status` does. In the rerun, 0 of 40 objects lacked a replica.

**Cost.** The verdict waits until a device that is down returns or its partitions have moved, and until lost objects are replaced or deleted.
In a cluster with a drained device, `node list` and `node progress` wait for a heartbeat, up to 3 s.

**Unchanged.** The revocation after `revoke-after`, the closing of a device at a reload, the activation of a cluster version and the search for lost blobs still use the drained flag.
They need only its fact: the device's own copies were verified elsewhere. The console, which says "drained" and never "safe", uses the latest heartbeats, as it does for the health.

**Tests.** `TestDrainVerdictWhileAnotherNodeRefillsItsDisk`, `TestDrainVerdictWaitsForRepairOfAnotherOutage`, `TestNodeStatusIsNotSafeToSwitchOffDuringAnotherOutage`.
