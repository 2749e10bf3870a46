# A restore at the replica revived an overwritten version

A model tester found this on real clusters, as a regression of an unreleased fix. The link was down while a client overwrote a version, a rule expired
it, and the client deleted the successor by its ID. After `trash restore` at both sites, the primary answered 404 and the replica served the
overwritten version.

## Cause

The message named the version as the latest write of its key, because [that search](restore-at-replica-skipped-expiries.md) ignores writes that a
client has deleted. So the replica trashed it as current.

## Fix

The primary names a write as unreplaced only if its mark shows that nothing but its own rules has removed a version of the key. No date decides that.

## Cost

In a key with any deleted version, an expiry whose marker never arrived needs a backfill or `--undelete` at the replica. The message has one more
field.

## Test

`TestRestoreAtReplicaLeavesVersionWhoseSuccessorWasDeleted`.
