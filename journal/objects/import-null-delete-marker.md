# An import destroyed an object for the source's null delete marker

**Found by** a model tester.

**Symptom.** After a DELETE at a source with suspended versioning, the next run removed the imported object, without the trash, and exited with 0.

**Cause.** Every newer null version replaced the imported one, also a delete marker.

**Fix.** The coordinator refuses that marker as a conflict, and the run reports the object as `absent_at_source`.

**Cost.** The run fails until a client deletes the object, or the operator accepts the difference.

**Test.** `TestNullDeleteMarkerOfSourceDeletesNothing`.
