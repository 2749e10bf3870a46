# One key with many versions exceeded a daemon's memory

**Found by** a model tester. 180,000 versions of one key took a daemon to 220 MiB, against the documented 128.

**Cause.** The limit of 4,096 blobs in a survey applied only between keys, and the status of a blob takes several hundred bytes.

**Fix.** A daemon surveys and repairs such a key in parts of 4,096 blobs. The last part carries the worst health of all.
The references of the key, about 130 bytes each, are still listed at once. Nodes and commands still inspect whole objects.

**Rejected.** Keeping only the incomplete statuses, because all are incomplete while a node is down.

**Cost.** A move surveys all primaries for a key with over 8,192 blobs. Each part that seems to have been collected reads the key's pages again.

**Test.** `TestObjectWithManyBlobsIsInspectedInParts`.
