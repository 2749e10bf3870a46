# A copy with invalid credentials was missing from the source's log

A model tester found this on the unchanged binary of 98c747e1. The access log had the operation `Unknown` and no source.

## Cause

A request was routed only after its authentication, or for the log of its destination.

## Fix

`recordResult` routes it before the metrics and both logs.

## Cost

None.

## Test

`TestGateway/logged-secrets`.
