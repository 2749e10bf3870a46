# A write with If-Match revealed an absent key

A model tester found this on the unchanged binary of 98c747e1. A requester who may not list got 404 from PutObject and CopyObject.

## Cause

Only deletes called `hideAbsence`.

## Fix

Every request with If-Match now passes it, in the one place where all results pass.

## Cost

None.

## Test

`TestGateway/conditional-absence`.
