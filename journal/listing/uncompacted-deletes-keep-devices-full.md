# Uncompacted deletes keep small devices full

**Open.** No fix was tried.

**Found by** a model tester, with five devices of 80 MiB and keys of 900 bytes.

**Symptom.** In about 1 run of 3, the primaries of a listing shard stayed full after all objects were deleted. It also showed without restarts.

**Suspected cause.** On full devices, `mayCompactInReserveLocked` postpones a compaction until `reserveByteCount` reaches the size of the blocks.
That counter is in memory, and each new session and each started compaction resets it. If too few deletes remain, the blocks and the log stay.

**Test.** `TestEmptiedFullShardCompactsAfterRestart` is expected to fail. In the simulation, the same deletes remove all blocks in one session, and leave them in two.
It does not cover the reset by a compaction, nor prove that this counter caused the tester's runs.
