# A restored suspension of versioning destroyed null versions

**Found by** a model tester.

**Symptom.** Versioning was suspended in the backup, and enabled afterwards. After the restore, a PUT or DELETE destroyed the noncurrent null version of a key.

**Cause.** A version ID overrode only the state `Unversioned`, because it proves nothing in a suspended bucket.

**Fix.** An unconfirmed restore marks the versioning as that of the backup. Until the tenant sets it or an administrator confirms the bucket, a key with a version ID stays versioned.

**Cost.** If the suspension still applied, such keys gain versions in that period. The catalog has one more flag at cluster version 5.

**Tests.** `TestVersionIDsOverrideUnconfirmedSuspension` and `TestRestoredVersioningWaitsForItsTenant`.
