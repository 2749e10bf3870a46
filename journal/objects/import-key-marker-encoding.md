# An import skipped keys after a marker that was not encoded

A model tester found this on the unchanged binary of 98c747e1. A source that encodes its keys but not `NextKeyMarker` lost 500 of 1,500 keys with
`%3A` in their names, and `--verify` passed.

## Cause

The marker was always decoded, and then sorted after the remaining keys.

## Fix

The spelling that continues the last key of the page is used. A marker that fits in neither spelling fails the listing, unless both are equal. Always
sending the last key was rejected, because MinIO keeps its position in a suffix of the marker.

## Cost

None.

## Test

`TestKeyMarkerIsDecodedOnlyIfEncoded`.
