# A failback reverted a tag edit that only the former primary had made

A model tester found this on the unchanged binary of 98c747e1. Both sites ended with the older tags, and the command exited with 0.

## Cause

Every version that was written or once edited at the adopting site counted as edited there.

## Fix

The adopting primary keeps its tags only while its own edit of that version is unconfirmed. A link from before cluster version 5 has no record of
earlier edits, so it keeps the old rule, and step 1 of the failback lists the tags that it replaces.

## Cost

None.

## Test

`TestFailbackKeepsTheOnlyTagEdit`.

The remaining cases are now [conflicts](tag-conflicts-in-a-failback.md).
