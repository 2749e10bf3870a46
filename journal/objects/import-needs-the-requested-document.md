# An import took a maintenance page for the end of the bucket

A model tester found this on the unchanged binary of 98c747e1. Behind a proxy that answered 200 with a page during an outage of 8 s, an import of
6,000 objects exited with 0 and lacked most of them.

## Cause

The SDK parses any well-formed body as a result without elements, so the page was a listing that is not truncated. The page's ETag counted as a
replaced null version. The same held for the versioning, the lock configuration and the tags, and a proxy's plain 404 counted as an absent
configuration.

## Fix

Every XML call names its root element, and a listing needs `IsTruncated`. Only an S3 error code, or 501, shows an absence. A null version counts as
replaced only if a new listing lacks it.

## Cost

None.

## Test

`TestOtherDocumentIsNoEvidence`.
