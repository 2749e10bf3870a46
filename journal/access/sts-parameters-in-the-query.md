# STS refused parameters in the query string

A model tester found this on the unchanged binary of 98c747e1. A GET got 403, and a POST without a form got 405.

## Cause

Only a form counted as a call of STS or IAM.

## Fix

A GET or POST of `/` with the parameter `Action` is one too.

## Cost

None.

## Test

`TestGateway/web-identity`.
