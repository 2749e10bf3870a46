# A failback trashed a version that the former primary had retagged to keep it

A model tester found this in the first form of the fixes after 98c747e1. That release has it too. The new primary expired the version by its old tag,
and the failback exited with 0 and removed it at both sites.

## Cause

The adoption judged the expiry by the tags of the copy in the trash.

## Fix

It uses the tags that a merge would choose: those in the trash only after an unconfirmed tag edit at the new primary. The version returns with them.

## Cost

The first step of a failback counts a version that has expired by a tag as missing, and the adoption opens it at the other site before it skips it.
If both sites have changed the tags, the new primary's decide, and the first step does not list that.

## Test

`TestFailbackKeepsExpiredVersionThatTheFormerPrimaryHasRetagged`.

The remaining cases are now [conflicts](tag-conflicts-in-a-failback.md).
