# Lost writes were listed after the index had been rebuilt

**Found by** a model that tested real processes, in 2 of 2 runs.

**Symptom.** Two disks were lost and a third node was paused under PUT load. After `partition rebuild`, listings were exact. Once that node resumed,
they permanently showed up to 6 keys whose HEAD was 404, with health `ok`.

**Cause.** The paused node held uncommitted updates of writes that the rebuild had lost, and whose Feeders had died. Its next session, or a handover, applied them after the
index rebuild had verified the entries. A delayed feed request had the same effect in the simulation. Only Feeders checked for lost writes.

**Fix.** Before it verifies entries, an index rebuild raises the lowest observation that each shard accepts. The shard then refuses every entry that was read earlier, and
Feeders read those records again. Such an entry from an earlier session may be that of an acknowledged write, so it becomes a hint instead of being dropped.

**Rejected.** Comparing each entry with the rebuild orders at the shard: a node that has just resumed may not know them yet.

**Cost.** A rebuild writes each header once, and Feeders read their pending changes again. After a rebuild, a merge or a compaction of tombstones, a new session reads
the records of the entries that older sessions hand over. No format changes.

**Tests.** `TestSessionFromBeforeIndexRebuildAddsNoLostWrite`, `TestFeedRequestFromBeforeIndexRebuildAddsNoLostWrite` and `TestShardRepairKeepsAcknowledgedUpdates`.
