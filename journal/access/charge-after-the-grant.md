# Denied requests used the owner's rate and were billed

A model tester found this on the unchanged binary of 98c747e1. Once one object of a bucket was shared, another tenant's denied reads made the owner
get 503, and anonymous requests that got 400 were billed.

## Cause

The tokens were taken, and the payer was set, after the first decision. That decision is provisional if it depends on the version or on the request's
document.

## Fix

Such a request is charged at its first final grant in the bucket, once.

## Cost

A request whose access depends on the version reads the record before the rate limit can refuse it.

## Test

`TestGateway/denied-rate`.
