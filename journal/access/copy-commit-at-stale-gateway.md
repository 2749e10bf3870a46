# A gateway that missed a withdrawal commits a copy

**Found by** the model that wrote [the check of a copy's source](copy-source-at-commit.md), by reading. It was not reproduced on separate processes.

**Symptom.** A copy has read all of its source. The owner deletes the policy that permitted the read, and the copy commits after that has returned.

**Cause.** The nodes of the commit check only the revision of the destination's bucket and of the tenants, so they do not update the gateway.

**Not fixed.** They would need the source's bucket in `Access`, which changes a message. A GET before the withdrawal and a PUT after it have the same result.

**Test.** `testCopyCommitAtStaleGateway`, an expected failure.

**Closed since** by a [refusal](../objects/refusals-for-open-losses.md), and its test asserts that.
