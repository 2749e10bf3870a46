# Open: an original index directory trusts containers that its image has reused

**Found by** a model, by reading. Another model reproduced it on a device with a simulated filesystem.

**Symptom.** Power fails while only the flash has the commit of a blob. An older image of the flash starts, removes that blob's container as unknown, restarts, and gives its ID to another blob.
The original flash returns. The device reports lost data, but keeps the first blob's entry, and reads the other's bytes for it.
By reading, the [block checksums](../../docs/blobs.md) include the blob's ID, so no client gets those bytes. The copy counts as present until a read or the audit.

**Cause.** `checkContainers` compares sizes and holes, and not labels. The ID of a container that was removed as unknown is not stored.

**Did not reproduce** after an orderly stop: the image then replays the segments, and keeps the container.

**Not attempted.** A start that finds a loss could compare each live record's label with its entry.

**Test.** `TestOriginalIndexNoticesContainerThatItsImageHasReused`, expected to fail.
