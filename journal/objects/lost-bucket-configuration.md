# After a restore, records contradicted their bucket's configuration

**Found by** model testers, on real processes, with a backup that predated a bucket's versioning, Object Lock or import. DELETE answered 204 without an effect,
PUT and expiry destroyed a noncurrent null version, a locked version refused a legal hold, and imported version IDs were malformed.

**Cause.** The record machine assumed that a bucket never loses those properties.

**Fix.** The record wins. A key with a version ID is versioned, a version with a lock accepts lock edits, and a foreign ID is searched before it is refused.
Import marks stay until the bucket is confirmed, so that the repetition of a lost import revives nothing (`TestRepetitionOfLostImportRevivesNothing`).
No format changes, and these states arise only after a restore, so there is no gate.

**Cost.** A request with a malformed version ID reads the key's pages, and a long copy reads its destination once more.
A key with only a null version proves nothing, so [the disks store the versioning too](../controller/lost-versioning-of-null-version.md).

**Tests.** `TestVersionIDsOverrideLostVersioning`, `TestCopyReservesVersionIDDespiteLostVersioning`, `TestLockedVersionOverridesLostObjectLock` and
`TestImportedVersionIDsOutlastLostImport`.
