# Open: missed tombstones of many partitions keep a device full

**Found by** a model that tested the fix for tombstones that refill a device, on real processes. A device of 80 MiB with 64 partitions had missed 60,000 tombstones of 1,000 bytes.

**Symptom.** It stayed full without any object, also after a restart. Nothing was lost.

**Cause.** Repair copies to all partitions at once, so each flush spans the key space. All 288 tables were in level 0, and could only be compacted together. Admission keeps less space than that.

**Tried.** Keeping the size of all unmerged entries in `hasSpareReserve` passed that case in one run. It was not adopted yet: entries can stay above the last level without a due compaction,
and the rule would then refuse the tombstones that a checkpoint needs. That case has not been tested.

**Test.** `TestTombstonesLeaveSpaceToCompactLevel0`, expected to fail.
