# A forgotten write was dropped while its only intact copy was on a device that was down

**Found by** a model's reading of the code, and reproduced in simulation.

**Symptom.** Of the three holders of a small object, one reverted to an image, one had a corrupt copy, and one was down. After all had returned, the key was absent.

**Cause.** `checkBlobIsLost` skipped devices that are marked down. Also, a read that could not decide whether the blob was readable went on to propose the older state over the forgotten record.

**Fix.** Only a device that is down and removed is skipped, and such a read fails. The completion of a proposal without its blob still skips all down devices, because its record keeps the reference.

**Failed attempt.** With only the first change, a daemon's read still replaced the record.

**Cost.** That key gets 503, and its partition has no checkpoint, until the device returns or is removed.

**Test.** `TestForgottenWriteWaitsForDownHolderOfItsBlob`.
