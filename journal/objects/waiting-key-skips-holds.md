# A version that failed held back the legal holds of newer ones

A model found this with the simulation, in the first form of the fixes after 98c747e1. Behind an unreadable version with over 8 successors, the
replica got no hold of a version that it already had, and no further version.

## Cause

The receiver left the key at the failed version. The limit of 8 assumed the largest metadata.

## Fix

A waiting key still takes the edits of the versions that are present. Up to 64 changes overtake, while their descriptors fill under half a record.

## Cost

Later versions still wait, and so do the edits in later messages of a divided history.

## Test

`TestSimulationWithLocksAndUnreadableVersions` and `TestVersionsWithLargeTagsLeaveSpaceForFailedVersion`.

[Insertion below pages](insertion-below-pages.md) has since replaced this fix.
