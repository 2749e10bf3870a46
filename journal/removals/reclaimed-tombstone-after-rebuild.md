# A reclaimed tombstone shortened `orphan-age` after a rebuild

**Found by** a model, by reading.

**Symptom.** After `partition rebuild` had lost their records, parts and other blobs were collected before `orphan-age`, as soon as the partition reclaimed the
tombstone of any later delete. That needs a tombstone retention below `orphan-age`: disk pressure, or a changed setting. The breakers counted them.

**Cause.** `findFencedOrphans` exempted every blob of an absent key below a reclaimed tombstone. Only the pacing considered that a rebuild may explain the absence.

**Fix.** A blob from before a rebuild of its partition is not exempt. On 12 real nodes, lost multipart objects had 24 removal log entries before the fix, and none after it.

**Cost.** A returning node keeps such blobs until they reach `orphan-age`.

**Tests.** `TestReclaimedTombstoneDoesNotShortenOrphanAgeAfterRebuild`. `TestOrphansFromBeforeARebuildTripTheBreaker` relied on the exemption, and now lowers `orphan-age` after its rebuild.
