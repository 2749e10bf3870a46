# A failback revived a deleted null version

A model tester found this on real clusters, as a regression of an unreleased fix. Both sites had expired and restored a null version. After a
failover, a rule expired it again and a client deleted it by its ID. The failback returned it to both sites.

## Cause

A mirrored expiry of a null version set the time of the last DELETE of it. [The fix for restores](restore-at-replica-skipped-expiries.md) therefore
ignored that time once the mark listed such an expiry, and with it a real DELETE.

## Fix

The exception is gone. The mirrored expiry of a null version that is present no longer sets that time.

## Cost

None.

## Test

`TestDeleteOfNullVersionOutlastsItsMirroredExpiry`.
