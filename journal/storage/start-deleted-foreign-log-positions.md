# A starting node deleted the log positions of crashed nodes

**Found by** a model's reading of the code, and reproduced by a model tester.

**Symptom.** Nodes in containers shared `/dev/shm`. After all had crashed, the first start deleted the positions of the others, so their crashes counted as power losses and objects answered 503.

**Cause.** A start removed each unlocked record whose owner's credentials did not exist. A path of another mount namespace looks the same as a deleted one.

**Fix.** That collection is gone. A node removes its own records at a clean stop, and a development cluster when it ends.

**Rejected.** Recording the owner's mount namespace: the kernel reuses its number after a container has ended.

**Cost.** A node that crashes and never starts again leaves 4 KiB for each device until the host restarts.

**Test.** `TestRecordOfCrashedOwnerSurvivesOtherOwners`, which replaces the test of the collection.
