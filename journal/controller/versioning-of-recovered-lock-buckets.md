# A recovered bucket with Object Lock lost its versioning

**Found by** a model tester.

**Symptom.** A bucket was created with Object Lock, dropped by a forced restore, recovered and confirmed. Overwrites and plain DELETEs of new keys then destroyed acknowledged versions.

**Cause.** Such a bucket has only the document of the lock, which implies versioning. The nodes stored evidence only for a document of versioning.

**Fix.** Either document is evidence, and either satisfies it. Two messages were corrected too: `bucket recover` told the operator to set the versioning, and `trash list` blamed a breaker for an unconfirmed restore.

**Cost.** None.

**Test.** `TestObjectLockIsEvidenceOfVersioning`.
