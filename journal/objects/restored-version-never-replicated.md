# A version that had expired before its arrival never replicated after a restore

**Found by** a model tester, on real clusters.

**Symptom.** After a restore at both sites the replica served an older version, and every backfill failed.

**Cause.** The replica's mark listed the mirrored expiry as final, and its trash had no copy.

**Fix.** A replica fetches a version whose only removal is the primary's expiry. Its read at the primary follows the read of the key, so it proves a restore. A delete marker gets such a read too.
The mark keeps the expiry, so a repeated message does not apply it again.

**Cost.** A backfill that precedes the replica's restore transfers what its trash already has. A null version or a client's delete is still only reported.

**Test.** `TestReplicaFetchesWhatThePrimaryHasRestored` and `TestRepeatedMessageRevivesNoExpiredMarker`.
