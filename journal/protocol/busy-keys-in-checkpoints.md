# A checkpoint covered a busy key that repair had not seen

**Found by** a model's reading of the code, and reproduced by a model tester.

**Symptom.** Versions were written during an outage, so one replica went to a handoff, whose disk was then replaced. While clients kept tagging
those keys, `status` said `ok` and `node can-stop` passed with 2 replicas. Two more disk losses destroyed the versions.

**Cause.** The change index holds one entry for each key. `handleListChanges` chose the version of the next checkpoint, waited for the rounds in progress,
and listed the index up to that version. A write during the wait moved the entry above it, and the checkpoint covered the earlier change without a repair.
Cold buckets had the same defect.

**Fix.** The listing continues to the end of the index. An entry only moves upwards, so an ascending scan that reaches the end has seen every key.
The cursor still stops at the chosen version, because the index above it is not final.

**Rejected.** An index entry for every change would also work, but changes the stored format and makes the index grow with the writes.

**Cost.** A key that changes during the listing is inspected twice, unless its receipts show every copy.

**Test.** `TestCheckpointFollowsRepairOfBusyKeys`, hot and cold.
The operator simulation has the procedure `replace_handoff_of_busy_keys`. Run alone, it failed in 12 of 16 seeds without the fix.
