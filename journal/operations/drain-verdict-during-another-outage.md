# "Safe to switch off" ignored the outage of another node

**Found by** a model tester.

**How it showed.** A second node was destroyed during a drain. At the verdict, 7,994 of 16,000 objects, which the drained node had never held, lacked a replica.

**Cause.** A drain verifies only the blobs of which its device holds a copy.

**Fix.** While a listed device is down, `node progress` withholds "safe" until repair has inspected the outage, and counts no degraded object and no scanning partition.

**Cost.** The verdict waits until that device returns, or for `repair-after` and the repair.

**Replaced.** This left `node list`, `status --json` and unmarked failures open. [One rule](drain-verdict-after-disk-replacement.md) now covers them all.

**Test.** `TestDrainVerdictWaitsForRepairOfAnotherOutage`.
