# A hung disk stopped the repair by its node's daemon

**Found.** A model tester froze one disk and emptied another node. The partitions that the first node repairs were never refilled.

**Cause.** A save of the repair progress waited for every disk under a lock. The device stayed up, so no other daemon took over.

**Fix.** A save that one disk has stored waits at most 1 s for the others. A hung device [goes offline](hung-disk-unreported.md), which passes
its partitions to the next primary's daemon.

**Cost.** After a crash, a lagging disk may hold older progress, as a failed one could before.

**Tests.** `TestSaveOfProgressDoesNotWaitForHungDisk`, `TestHungWritesAreBoundedAndAnswered`.
