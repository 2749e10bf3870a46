# A failback trashed a version that only the former primary had restored

A model tester found this in the first form of the fixes after 98c747e1. After a wrong expiry, a restore at the primary and a failover, `failback`
exited with 0 and the version was absent at both sites.

## Cause

The mark of a mirrored expiry looked like that of a client's DELETE. The adoption skipped the version, and the next backfill repeated the supposed
DELETE.

## Fix

A mark states its cause. Only `removedByClient` is evidence of a DELETE, so no mark of an earlier release is. The adoption reports such a version as a
conflict, which a restore at the new primary ends.

## Cost

A backfill reports, and does not repeat, a lost DELETE from before the upgrade.

## Test

`TestFailbackKeepsVersionThatOnlyTheFormerPrimaryHasRestored`.
