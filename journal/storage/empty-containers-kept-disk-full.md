# Empty containers kept a disk full

**Found by** a model tester.

**Symptom.** On a filesystem that cannot punch holes, PUTs got `SlowDown` after all objects were deleted, until the nodes restarted.

**Cause.** A lane pinned its container until that had 3.75 GiB, and a full device admits no write that would get it there.

**Fix.** A refused hole closes the container's lane, so the container is removed with its last live record.

**Cost.** Such a filesystem gets more and smaller containers. Closing a lane waits for the large blobs that are being written.

**Test.** `TestOpenContainerIsRemovedIfFilesystemHasNoHoles`.
