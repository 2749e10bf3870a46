# The second message of a long history overtook 2,048 waiting versions

A model tester found this in the first form of the fixes after 98c747e1. A policy denied the link one version of a key with 2,251. Afterwards
2,048 of them stayed conflicts, because the key had too many newer versions.

## Cause

The receiver stopped a key only within one message, and the sender sent the next one anyway.

## Fix

A message counts the changes of a key that follow in later ones, and the reply names the keys that wait. The sender omits the rest of those.
Omitting the rest of every incomplete key would let one permanent conflict stop that key for good.

## Cost

Two fields in the sites' unreleased protocol 1.

## Test

`TestLaterMessageOfLongHistoryOvertakesFailedVersion`.

[Insertion below pages](insertion-below-pages.md) has since replaced this fix.
