# A replica served a deleted object once its marker had expired

**Found by** a model's review of the code.

**Symptom.** A version had a local retention at the replica. The primary expired it, and then the client's marker above it. The replica removed only the marker.

**Cause.** Each mirrored deletion was applied alone.

**Fix.** The removal of the current marker stays queued while it would expose a version that the primary lacks. So does the expiry of the current version while its successor has not arrived.

**Cost.** The key stays deferred until the lock ends.

**Test.** `TestReplicaKeepsMarkerAboveLockedDeletedVersion`.
