# An original index directory trusted containers that its image had reused

**Found by** a model, by reading. Another model reproduced it on a device with a simulated filesystem.

**Symptom.** Power fails while only the flash has the commit of a blob. An older image of the flash starts, removes that blob's container as unknown, restarts, and gives its ID to another blob.
The original flash returns. The device reports lost data, but keeps the first blob's entry, and reads the other's bytes for it.
By reading, the [block checksums](../../docs/blobs.md) include the blob's ID, so no client gets those bytes. The copy counts as present until a read or the audit.

**Cause.** `checkContainers` compares sizes and holes, and not labels. The ID of a container that was removed as unknown is not stored.

**Did not reproduce** after an orderly stop: the image then replays the segments, and keeps the container.

**Fix.** With an `index_directory`, `hole-sequence` on the hard disk stores the highest container ID before a container is removed, and `Open` continues above it.
The original then finds its container missing, and drops the entry. Comparing each label at the start would take one seek for each blob.

**The same mistake in segments.** An image that precedes a compacted segment found a gap in the log, cut the log there, removed all later segments and reused their IDs.
The guard against that is in the write-ahead log, which returns to the past with the flash. `Open` now refuses to cut a log that has segments beyond what that write-ahead log knows.
The original index or `recover-index` then keeps every copy.

**Cost.** At most one synced block before the removal of a container. Such an image no longer opens.

**Tests.** `TestOriginalIndexNoticesContainerThatItsImageHasReused` and `TestIndexImageCutsNoSegmentsOfOriginalIndex`.
