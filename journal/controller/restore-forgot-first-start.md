# A restore forgot two first starts, and a disk image outvoted those devices

**Found by** a model tester, on real processes. The backup predated the first start of two primaries. After a forced restore, the third started from a recent image
with both handoffs. GET returned an overwritten and a deleted object, also after the two had returned.

**Cause.** The incarnation 0 means that a device has never voted, so a recovery did not wait for it. Drains, barriers, surveys and starts make the same inference.

**Fix.** A restore that may lack changes gives every such device the incarnation 1, which corrects all of those at once.

**Cost.** A device that really had never started counts as one that has lost its data, and a recovery can wait for it until `device declare-lost`.

**Test.** `TestUnconfirmedRestoreAssumesThatEveryDeviceHasStarted`.
