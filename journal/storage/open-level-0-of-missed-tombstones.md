# Missed tombstones of many partitions kept a device full

**Found by** a model that tested the fix for tombstones that refill a device, on real processes. A device of 80 MiB with 64 partitions had missed 60,000 tombstones of 1,000 bytes.

**Symptom.** It stayed full without any object, also after a restart. Nothing was lost.

**Cause.** Repair copies to all partitions at once, so each flush spans the key space. All 288 tables were in level 0, and could only be compacted together. Admission kept less space than that.

**Fix.** A batch that frees no space also leaves the size of all entries above the last level. The first candidate, which did only that, could have refused such batches for good in three ways:

| Case | Rule |
|---|---|
| A few large entries stay above the last level, because a reclamation was due only by their number | It is also due by their bytes |
| The upper levels of a large index exceed the headroom, although they are not compacted together | They count up to 256 MiB, so nothing changes from an index of 1 GiB on |
| A margin of a quarter of the reserve exceeds the headroom of a small index | The margin stays at most half of the index |

**A second bug.** Reruns stalled for minutes. A reclamation had waited 73 s for space, while objects filled the device, and then paused three times as long. A wait of a day would have cost three.
The pause now counts only the time since compactions were last resumed.

**Rerun.** The earlier build stayed full. With the admission rule, the device had 50 MiB free 30 s after the tombstones were due.

**Cost.** On a full device, copies of missed records and deletes of absent keys also wait for the compaction of earlier ones. A device that is already in that state still needs more space.

**Tests.** `TestSpaceThatTombstonesAndTheirRemovalLeaveToCompactions`, which now has a merged and an unmerged index and includes the expected failure, `TestFullDeviceCompactsFewLargeEntries` and `TestWaitForSpaceDoesNotDelayNextReclamation`.
