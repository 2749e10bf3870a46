# A request panicked if a restore dropped its bucket

**Found by** a model's reading of the code.

**Symptom.** A request in progress dereferenced nil once the gateway had the restored catalog.

**Cause.** The gateway assumed that every later catalog has an entry for the request's bucket.

**Fix.** A missing entry counts as a deleted bucket.

**Cost.** None.

**Test.** `TestRequestOutlivesDroppedBucket`.
