# A denied delete or edit delayed the new versions of its key

**Found by** a model tester.

**Symptom.** With a Deny of `s3:ReplicateDelete` at the replica, no new version of a key with a delete marker arrived, even if that marker was already there.

**Cause.** The gateway dropped the whole key from the message.

**Fix.** At a replica it drops only the denied markers and edits. The key stays deferred. Another tester showed that doing so at an adopting primary returned a deleted, expired version as current.

**Cost.** Such a key stays in the backlog and `PENDING` while the Deny lasts, because the message does not show which markers are new.

**Test.** `TestDeniedChangesAreDeferredWithoutDelayingOthers`.
