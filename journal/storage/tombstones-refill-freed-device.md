# Open: tombstones refill a device that has freed its objects

**Found by** a model tester, and repeated in two of two runs by another model. A full device of 140 MiB missed 80,000 tombstones with keys of 1,000 bytes. Then all objects were deleted.

**Symptom.** The device freed them, and its index grew from 5 to 107 MiB within a minute. Once the tombstones were due, it reached 122 MiB, the file `reserve` was empty, and the job `records` failed with
"device is full" every 30 s, until the runs ended four minutes later. No client saw an error.

**Likely cause**, which is not confirmed. Repair copies the missed tombstones into the freed space. Their removal is a write too, and uses up the reserve before a compaction frees anything.

**Attempts.** None. A fix could omit the copy of a tombstone that is already due, or keep space for a compaction of the whole index. Neither 98c747e1 nor the advice to enlarge the filesystem was run.

**Test.** `TestPrimaryWithExhaustedReserveReclaimsTombstones` is expected to fail. It shows only the final state, because the simulated store has no compactions.
