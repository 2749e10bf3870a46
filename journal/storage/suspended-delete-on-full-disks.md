# A delete of a noncurrent null version was refused on full disks

**Found by** a model, by reading.

**Symptom.** With versioning suspended, a DELETE got `SlowDown` on a full listing shard if a marker was current, although it removes the null version below that marker.

**Cause.** Only a marker that hides the current version counted as a deletion.

**Fix.** A delete that replaces a null version with data counts too. There is at most one for each stored object. A repeated delete is still refused. On nine real nodes, 197 of 200 such deletes got 503 before the fix, and none after it.

**Test.** `TestDeleteOfANoncurrentNullVersionNeedsNoSpace`.

**Refuted.** A model suspected the same refusal for a null version in a page. A null version never moves to a page. With 32 older and 64 newer versions on five
real nodes with full disks, all 9 deletes succeeded: without an ID, by the ID `null` and in a batch. See `TestDeleteOfNullVersionBetweenPagesOnFullDevices`.
