# A restored null version never arrived

**Found by** a model tester.

**Symptom.** A null version expired before it was replicated. After a restore each backfill failed, and advised deleting the only copy.

**Cause.** The ID of an absent null version reveals no digest, so its mirrored expiry was stored as a client's DELETE of all null versions.

**Fix.** The entry of that expiry stands for the key's null version, of which a linked bucket gets no other. A read at the primary then proves its restore, as for any version.

**Cost.** None.

**Test.** `TestReplicaFetchesRestoredNullVersionThatHasNeverArrived`.
