# A scoped key created log objects in another bucket

A model tester found this on the unchanged binary of 98c747e1. A key for one bucket named another as its log target. The two refusals also revealed
which buckets exist.

## Cause

`checkLogTarget` compared only the tenants.

## Fix

The scope of the key must cover the target, and a session policy must allow `s3:PutObject` under the prefix. An absent target gives such a requester
the same 403. The target's policy is not applied to the requester, because it commonly denies every writer except the log service.

## Cost

None.

## Test

`TestGateway/log-target-scope`.
