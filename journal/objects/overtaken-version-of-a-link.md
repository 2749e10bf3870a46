# Newer versions overtook a failed one for good

A model tester found this in the first form of the fixes after 98c747e1. After an outage of 2 s in a catch-up, one of 300 versions could never be
replicated. A denied key with 500 versions also delayed every other key by 41 s.

## Cause

The receiver went on with the newer versions after a failure. Below about 100 of them a version has no position. It also asked for each denied version
in turn.

## Fix

A key stops at a version that fails if more than 8 newer versions or deletions follow. Other keys go on.

The first attempt stopped only for an outage, which it told from a failure of one version by a listing. That left the denied key slow, and its
versions stuck if the policy was lifted during a pass.

## Cost

From the ninth newer version on, a key waits for its failed version, until the cause ends or that version is deleted.

## Test

`TestOutageLetsNoNewerVersionsOvertakeOneForGood`.

[Insertion below pages](insertion-below-pages.md) has since replaced this fix.
