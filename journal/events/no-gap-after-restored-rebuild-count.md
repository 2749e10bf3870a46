# A rebuild after a restore caused no gap

**Found by** a model tester.

**Symptom.** After a rebuild, a forced restore of an earlier backup and another rebuild, a target got no gap record, and a link no backfill.

**Cause.** The queue compared the number of finished rebuild orders, which the restore had lowered.

**Fix.** It also stores the revision of the last order, and any other one causes a gap.

**Cost.** A restore that drops only the last of several rebuilds causes one needless gap. A queue whose last gap precedes cluster version 5 still has only the count.

**Test.** `TestEachRebuildHasGapAlthoughRestoreDropsOrders`.
