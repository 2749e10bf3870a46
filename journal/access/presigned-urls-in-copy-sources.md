# Presigned URLs reached the logs as a copy source or a bucket name

A model tester found this in the first form of the fixes after 98c747e1. A client that named a presigned URL as `CopySource`, or encoded the `?` of a
bucket's URL, left a usable signature in the logs.

## Cause

Only the key and the version ID of the request were redacted.

## Fix

The source of a copy that has read nothing, and a bucket name with a query, are cut too.

## Cost

None.

## Test

`TestGateway/logged-secrets`.
