# Tombstones of keys that it never stored exhausted the reserve of one full node

**Found by** a model tester, with one of five nodes on 160 MiB, and 80,000 deletes of absent keys of 1,000 bytes.

**Symptom.** The file `reserve` shrank to 0. After the deletion of all objects the node kept over 100 MiB of them, also after a restart.

**Cause.** Every tombstone could use the reserve. The other voters accept any number of deletes of absent keys, and of objects that the full node has missed.
It could then store neither the removal of its blobs nor a checkpoint.

**Fix.** `Batch.FreesNoSpace` marks such tombstones and the copies of live records. A full device refuses them before they reach `reserve` or the last space for compactions.
The delete of a record still has a quorum: its holders and the handoffs accept it as before. An index that is too small for a headroom file may use a quarter of `reserve`, so
such deletes continue on a filesystem that another program has filled.

**First attempt.** It limited only primaries, and ignored the write buffer. The node freed its objects, but `reserve` still fell to 0. It now keeps its 8 MiB.

**Cost.** If most devices of a partition are at that limit, the DELETE of an absent key gets `SlowDown`. A primary that has refused a tombstone blocks its partition's checkpoint until it has space.

**Tests.** `TestTombstonesOfMissedRecordsLeaveEndOfReserve`, `TestBatchThatFreesNoSpaceLeavesEndOfReserve` and `TestSmallIndexTakesTombstonesOnFilledFilesystem`.
