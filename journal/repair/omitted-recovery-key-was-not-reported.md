# `status` had no finding for an omitted recovery key

**Found by** a model, by reading.

**Symptom.** After the loss of all master keys, a recovery used only one of two recovery keys. The objects of the other answered 503, and `status` reported nothing.

**Cause.** The catalog and the disks named only the latest master key.

**Fix.** Each disk records the latest key ID of every earlier recovery key: from the rotations that it sees, and from the controllers' reply to its start, which covers new disks.
Heartbeats carry the list, and the leader reports those that it lacks as `master_key_missing`. A list in the controllers' state would be lost with them, and an old backup lacks it.

The list does not show whether an object still uses a key. So `encryption rotate --lost-key ID` ends the finding for a key that is gone. It deletes nothing.

**Cost.** 8 bytes for each earlier recovery key in each heartbeat. A restore of an earlier backup brings the finding back.

**Tests.** `TestMissingMasterKeyRefusesRequestsUntilItIsRecovered` and `TestDiskKeepsLatestKeyOfEachFormerRecoveryKey`.
