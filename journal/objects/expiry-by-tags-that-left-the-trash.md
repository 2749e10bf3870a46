# A failback revived a version that the new primary had tagged for expiry

A model tester found this in the first form of the fixes after 98c747e1. After the trash retention, the version returned as current at both sites,
with tags that no rule matched.

## Cause

Without the copy in the trash, the adoption judged the expiry by the other site's outdated tags.

## Fix

If the tags may have changed here and the copy is gone, the version is a conflict.

## Cost

That failback stops until the operator copies the version or passes `--accept-differences`. Under a link from before cluster version 5, no record
excludes a tag edit, so every expiry that the adoption would undo is such a conflict once the copy is gone.

## Test

`TestFailbackReportsExpiredVersionWhoseEditedTagsHaveLeftTheTrash`.
