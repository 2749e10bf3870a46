# A failback reverted the only tag edit after a lock edit at the new primary

A model tester found this in the first form of the fixes after 98c747e1. That release has it too. After a legal hold at the new primary,
both sites ended with the older tags.

## Cause

A pending edit did not state what had changed.

## Fix

`PendingEdit.IsLockOnly` does. Changes of the tags and of the lock have separate entries.

## Cost

One byte in each entry. Above 16 entries, one entry still stands for all versions of the key.

## Test

`TestFailbackAdoptsTagsAfterLockEditAtThePrimary`.

The remaining cases are now [conflicts](tag-conflicts-in-a-failback.md).
