# A repeated `link` skipped the adoption of deletes

**Found by** a model tester, by reading. A model developer reproduced it on real processes.

**Symptom.** Clients had emptied the old site's bucket, and its failback was interrupted. A `link` that changed a key made that site the replica, so the new primary kept the deleted objects.

**Cause.** An empty, fenced site counted as one whose first `link` had been interrupted.

**Fix.** It does so only if its queue is empty too.

**Cost.** That `link` fails while the queue is unavailable.

**Test.** `TestFailbackCommand`.
