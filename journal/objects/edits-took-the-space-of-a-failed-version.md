# Tag edits took the space of a version that had failed

A model tester found this after the limit of overtaking versions had risen from 8 to 64. Sixty small versions overtook one that a policy denied the link, and then got 2.5 KB of tags each.
The denied version stayed a conflict for good, because the key had too many newer versions.

## Cause

The receiver checked the space in the record before a copy, but not before an edit.

## Fix

It checks before both, and reads the key again after each edit above an absent version.
Going back to 8 failed `TestSimulationWithLocksAndUnreadableVersions`. The check without the new read passed the tester's case, but not 60 edits in one message.

## Cost

Once the overtaking versions fill half a record, their further tags and legal holds wait for the failed version too.

## Test

`TestLaterTagEditsLeaveSpaceForFailedVersion`.

[Insertion below pages](insertion-below-pages.md) has since replaced this fix.
