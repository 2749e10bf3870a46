# The wait for silent handoffs stopped the repair of records

**Found by** a model that tested [the fix for writes on handoffs](../protocol/checkpoint-voided-write-on-handoffs.md) on five real nodes. That fix caused it, and no release has it.

**Symptom.** Some primary had once started uncleanly. Two primaries missed a PUT and a DELETE, and returned after both handoffs had died. 60 checkpoint intervals later, they still lacked both records.
When the other three disks were lost, `partition rebuild` returned the old object and the deleted one.

**Cause.** A checkpoint is what copies missed records to the primaries. While it waited for the handoffs, the daemon did not request it, and a request would have failed before the copy.

**Fix.** A checkpoint that cannot compare the handoffs still copies records, and fails before its commit. The coordinator offers it again after `checkpoint-interval`,
because the daemon would otherwise repeat the scan every second. The rerun kept the PUT and the DELETE.

**Cost.** While both handoffs are silent, each waiting partition scans all its changes up to once per interval, and the daemon records a failed pass.

**Test.** `TestPrimariesAreRepairedWhileHandoffsAreSilent`.
