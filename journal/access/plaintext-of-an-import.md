# An import committed plaintext after `encryption enable`

A model tester found this on the unchanged binary of 98c747e1. A slow transfer that had begun before the command was stored without encryption after
it.

## Cause

The authorizer of a run compared only the bucket's default encryption. A later attempt also continued any open upload of the version, whatever its
encryption.

## Fix

A write that began without a master key is refused once there is one, and repeated. An upload is continued only if it is encrypted like a new one.

## Cost

None.

## Test

`TestImportCommitsNoPlaintextOnceEncryptionIsEnabled`.
