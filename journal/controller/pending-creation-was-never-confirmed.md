# A pending bucket creation was never confirmed

**Found by** a model, by reading [an earlier fix](../access/repeated-change-was-not-in-force.md).

**Symptom.** CreateBucket got 503 while three of five nodes were down. After their return, a repetition at a gateway without controllers still got 503. rclone sends one before each upload.

**Cause.** Only a request that reached the leader removed the pending document.

**Fix.** Every 4.4 s the leader looks for pending creations, and confirms those that are in force.

**Cost.** The leader reads the list of buckets in each interval in which the catalog has changed or a creation is pending.
If the controllers fail within two intervals of the nodes' return, the creation can stay pending until they are back.

**Test.** `TestPendingCreationIsConfirmedWithoutRepetition`, with controllers and nodes as real processes.
