# Verification stalled on a full filesystem

**Found by** a model tester.

**Symptom.** While another program kept a filesystem full, `verify` did not end, and `locate` called running nodes silent.

**Cause.** A read that bypasses the caches waited for a recent blob to reach its segment or table, which needs space.

**Fix.** While a write waits for space, the read checks on the disk the checksums of all frames that a recovery would replay, and then uses the bytes in memory.

**Cost.** On such a device, each series of reads that meets a recent blob reads `wal` and the unflushed log once. If a frame is damaged, the reads of recent blobs still fail after 10 s.

**Test.** `TestReadWithoutCachesOnFullFilesystem`.
