# A revoked link key still added and deleted versions

A model tester found this on the unchanged binary of 98c747e1. A message whose body was delayed deleted a version after `key revoke` had returned. A
gateway without its controllers accepted such messages for good.

## Cause

The gateway authorized a message once, before its body, under its cached catalog. The node then checked only the run.

## Fix

The gateway confirms its catalog after the body, and authorizes again. From cluster version 5 it also names the key and the bucket's revision to the
node, whose every write requires both under the catalog that the voters check. Refusing after any restricting change of the tenant was rejected:
frequent revocations of other keys would restart a long transfer for ever.

## Cost

One quorum read for each message between sites. A change of the bucket restarts its transfers.

## Test

`TestRevokedLinkKeyCommitsNoTransferInProgress`.
