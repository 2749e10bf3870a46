# The log of a part copy's source had the wrong object size

A model tester found this on the unchanged binary of 98c747e1. The line `REST.COPY.PART_GET` gave the length of the range.

## Cause

Both lines of a copy took the size of the result.

## Fix

The source's line of a ranged part copy has `-`.

## Cost

None.

## Test

`TestGateway/logged-part-copy`.
