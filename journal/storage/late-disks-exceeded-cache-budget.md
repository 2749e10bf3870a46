# Disks that opened late multiplied the memory for plain copies

**Found by** a model, by reading. It was not shown on real processes.

**Cause.** The budget was divided among the disks that were open at the start, and each later one got the same share.
A node that started with one of 12 disks could use 1.5 GiB in place of 128 MiB.

**Fix.** The budget is divided among all configured devices.

**Cost.** The share of a device that never opens is unused.

**Test.** `TestPlainCopyBudgetIncludesLateDisks`.
