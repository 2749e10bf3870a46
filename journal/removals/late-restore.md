# A paused node's restore revived keys that clients deleted later

**Found by** a model tester.

**Symptom.** A node was paused during `trash restore --undelete`. The command finished on other nodes, and clients deleted the keys. When the node resumed, some of them returned.

**Cause.** The request named only the key. The node planned from whatever the record held when it got to the request.

**Fix.** The command first reads a digest of the key's versions and trash. Its request carries that digest and a deadline of one minute, and the coordinator checks both inside the update.
Only the command plans again after a conflict. The proposal has an [intent](late-removal-after-cancel.md), and voters refuse it once DeleteBucket has begun.

**Cost.** One more request and quorum read for each key. It needs cluster version 3.

**Tests.** `TestDelayedRestoreDoesNotUndoLaterDelete` and `TestRestoreTakesEffectOnlyBeforeItsDeadline` in `internal/domain/removal`.
