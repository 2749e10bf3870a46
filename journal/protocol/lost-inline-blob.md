# One lost small object made its partition unavailable

**Found by** a model's reading of the code, and reproduced by a model tester.

**Symptom.** After a power loss, two replicas of the last write were corrupt and the third disk was empty. All voters stayed recovering, and every key of the partition got 503.

**Cause.** A new coordinator needed either the inline blob, to complete the proposal, or a quorum without the proposal, to drop it. With neither, the recovery failed forever.

**Fix.** It completes the proposal without the blob if no device that is up has an intact copy, and no quorum could prove the proposal unchosen even if the silent
voters returned. The object counts as lost, and can be overwritten or deleted.

**Rejected.** Returning to the previous version could undo an acknowledged write.

**Cost.** While a silent voter could still decide, the recovery waits for it.

**Test.** `TestLostInlineBlobCostsOnlyItsObject`.
