# Verification trusted cached bytes

**Found by** a model's reading of the code, and reproduced by a model tester on loop devices.

**Symptom.** With all replicas corrupt on the disk but intact in the page cache, `verify` reported `complete`, a drain ended, and a surplus removal discarded the only good copy.

**Cause.** A verification used the read path of a GET. That has five caches: the page cache, pending frames, and for blobs in the index the write buffer,
the value cache and the block cache. The audit, fragments and the check of the index were affected too.

**Fix.** `storage.WithoutCaches` opens the file again with `O_DIRECT`, or evicts all of its pages if the filesystem refuses that. It reads a blob in the index from
its tables, with a reader that has no cache. It first has a recent blob written to its segment or table.

The audit also ignored a failed read, such as for lack of file descriptors, and counted its pass before the index was checked. It now repeats the read, and ends after the index.

**Rejected.** Evicting only the blob's range: Linux keeps a large folio that the range covers in part.

**Cost.** Each verified copy takes an `open` and a disk read, without read-ahead. Verifying a recent blob of up to 256 bytes flushes the index.
On a filesystem without a free byte, a recent copy cannot be verified, so the removal or drain that needs it waits.

**Tests.** `TestReadWithoutCachesSkipsPendingFramesAndWriteBuffer` and `TestAuditEndsOnlyAfterEveryReadHasSucceeded`.
`TestReadWithoutCachesSkipsPageCacheOfExt4` and `TestVerifyIndexSkipsPageCacheOfExt4` need the right to mount.
