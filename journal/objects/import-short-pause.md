# An import hung after a short pause

A model tester found this on the unchanged binary of 98c747e1. After `imports resume` within half a second of `imports pause`, the run stayed
`running` without progress.

## Cause

The tasks of the driver ended when they saw the pause. The driver itself looked only every 500 ms, missed it, and so was never replaced.

## Fix

The first task that sees the pause stops the whole driver.

## Cost

None.

## Test

`TestImportOutlastsShortPauses`.
