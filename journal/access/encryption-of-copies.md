# An SSE-KMS version arrived as SSE-S3 or as plaintext

A model tester found this on the unchanged binary of 98c747e1. An import or link stored it under the default of the destination, and every command
passed.

## Cause

Nothing compared that default with the source's encryption.

## Fix

Such a version fails unless the bucket has a default KMS key, and an SSE-S3 version fails unless the cluster has keys. `--allow-weaker-encryption`
permits both. The name of the source's key is not reused, because it means nothing in another key service.

## Cost

An existing link keeps such versions queued until the replica has a key, or the link has the flag.

## Test

`TestImportKeepsTheKindOfEncryption`.
