# With an empty log prefix, reads by version ID got no log object

**Found by** a model tester, as a regression of the fix for a replicated bucket that logs to itself.

**Symptom.** The line of the owner's read of an ordinary object by version ID waited until another kind of request arrived.

**Cause.** Every key with the `TargetPrefix` counted as a log object, whose read by the replica must not cause the next one.

**Fix.** The rest of the key must also have the format of a log object's key.

**Cost.** None.

**Test.** `TestOnlyDeliveredKeysAreLogKeys`.
