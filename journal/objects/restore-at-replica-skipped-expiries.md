# A restore at the replica skipped the expiries of an outage

**Found by** a model tester, in the first form of [the fix of a revived delete](restore-revived-delete-at-replica.md).

**Symptom.** The restore returned nothing, and no backfill could fetch a null version.

**Cause.** Each version whose marker had never arrived was trashed as noncurrent, also if that marker was an expiry's. A mirrored expiry of the null version counted as its DELETE.

**Fix.** The version stays current in the trash if the message names it as the key's latest write. A replica fetches a null version that the primary has restored.

**Cost.** An expiry from the fourth release or from a backfill names no write, and still needs a backfill or `--undelete`.

**Test.** `TestRestoreAtReplicaUndoesExpiryWhoseMarkerHasNeverArrived` and `TestReplicaFetchesNullVersionThatThePrimaryHasRestored`.
