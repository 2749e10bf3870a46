# Above the request rate, DeleteObjects got 200 and deleted nothing

A model tester found this in the first form of the fixes after 98c747e1. With a bucket policy, each key had the error `SlowDown`, which no SDK
repeats.

## Cause

The deferred charge failed in the authorization of an entry, and counted as that entry's result.

## Fix

It fails the request.

## Cost

None.

## Test

`TestGateway/denied-rate`.
