# A rollback reused a bucket ID

**Found.** A model tester reverted the controllers and the nodes' state directories, but no data disk. Another tenant's new bucket then
showed the objects of a lost one.

**Cause.** IDs were consecutive, and no surviving catalog could show the rollback.

**Fix.** From cluster version 3 on, the leader skips a random number of IDs below [2^24](random-ids-above-restore-gap.md) for each bucket, and for each tenant after the
first, because object ACLs name tenants. The rollback itself stays undetected.

**Cost.** IDs have ten or more digits.

**Rejected.** IDs from the clock: a reverted machine may have a reverted clock.

**Tests.** `TestRolledBackControllersReuseNoID`.
