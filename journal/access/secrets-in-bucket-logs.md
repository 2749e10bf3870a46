# Bucket logs held SSE-C keys, signatures and tokens

A model tester found this on the unchanged binary of 98c747e1. A reader of the log took an SSE-C key from a presigned URL of Signature Version 2, and
usable URLs from `Referer` and from a URL with `&amp;`.

## Cause

The log redacted three parameter names, in the request line only.

## Fix

The log keeps the value of a parameter only if its name is on a list of harmless ones, and only up to an `=` in any encoding. A name is kept only if
it is short and plain. `Referer` ends at its query, and loses its user. A request that fails without authentication can have a miscopied query in its
key or version ID, so both logs cut those too.

## Cost

Custom parameters such as `x-user` lose their values, and a prefix such as `year=2027` loses its end.

## Test

`TestLineHoldsNoSecretOfAMiscopiedURL` and `TestGateway/logged-secrets`.
