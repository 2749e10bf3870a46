# Locks and tags that a policy hid were dropped

A model tester found this on the unchanged binary of 98c747e1. Under a policy that denied the lock actions for one prefix, imports and links stored
versions without their COMPLIANCE retention and hold. `compare` and `--verify` passed.

## Cause

S3 omits the headers that the requester may not read, and their absence counted as no lock. The permissions were tested on one key.

## Fix

If a lock header or the tag count is absent, the explicit operation is called, and its refusal fails that version. A ringstore gateway states in a
header of a replicated bucket that it has hidden nothing, so a link needs no further request. Exempting the link's key from the policy was rejected:
no existing key may gain a permission.

## Cost

An import makes one more request for each version without tags, and up to two more with Object Lock. So does a link whose primary has an earlier
release, plus one for the lock configuration.

## Test

`TestOmittedLockAndTagsAreRequested`.
