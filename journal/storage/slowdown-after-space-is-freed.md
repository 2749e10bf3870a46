# The first PUT after space was freed got SlowDown

**Found by** a model tester: 10 s after five disks were freed, and under the health `ok`, one of 50 PUTs was refused.

**Cause.** A coordinator remembers full devices. Only a write made it ask them again, and it refused that write without waiting for the answers.

**Fix.** Before it refuses, `checkQuorum` waits for the probes that are in flight. A refusal now rests on answers of the last second, unless a device takes over 500 ms.

**Cost.** A refused write can take 500 ms longer.

**Test.** `TestFirstWriteSucceedsAfterSpaceIsFreed`. Its first version passed without the fix, because the gateway turned to a primary that had never seen a refusal.
