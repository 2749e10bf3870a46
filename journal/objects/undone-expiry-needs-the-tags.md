# A failback revived a version that a rule with a tag filter had expired

A model tester found this in the first form of the fixes after 98c747e1. The new primary fetched it again, although it was still due.

## Cause

The check whether the expiry is still valid used a version without tags.

## Fix

It uses the tags of the copy in the trash, and again those of the source. The expiry stands if either makes the version due.

## Cost

None.

## Test

`TestFailbackRevivesNothingThatIsDueByItsTags`.
