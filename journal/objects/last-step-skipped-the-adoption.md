# The last step of a failback could skip the adoption

**Found by** a model tester.

**Symptom.** By reading: `failback` at a primary whose peer was fenced made that peer the replica at once if its backlog was empty. A repeated `link` can end an adoption in that state before its backfill has compared anything.

**Cause.** An optimization took an empty backlog and a paused run for a finished adoption.

**Fix.** The optimization is deleted.

**Cost.** A repetition after an interruption in the last step runs one more backfill.

**Test.** `TestFailbackCommand`.
