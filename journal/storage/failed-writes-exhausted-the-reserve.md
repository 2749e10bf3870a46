# Failed writes exhausted the reserve of full devices

**Found by** a model, while it fixed [the same for parts](parts-exhaust-reserve.md).

**Symptom.** With a shard's primaries full, 12,000 refused PUTs of 70 KB with 1,000-byte names used up reserves of 10 MiB. The listing and 74 of 600 deletes then got 503.

**Cause.** Every failed write was abandoned, with a record that could use the reserve and an update of the listing shard. That included uploads that no device had stored.

**Fix.**

- An upload whose started extents every device refuses for lack of space is not abandoned.
- An abandonment uses the reserve only without a quorum that has space, and each node proposes at most 256 KiB of those in 15 minutes. Blobs up to 1 MiB may use half.
- A full shard gets no update for it. The abandonment waits until the index has the key's previous change, whose entry in the change index it replaces.

After 18,000 such PUTs the reserves were as large as after the first 6,000, and all deletes and listings passed. With all five nodes full, 600 of 600 deletes failed before the fix, and none after it. Killing full nodes listed no deleted key again.

**Rejected.** Without any use of the reserve, the uploads that have filled the disks would stay for `orphan-age`. So would they if refused uploads competed for the bound.

**Cost.** Beyond the bound the gateway repeats an abandonment for 10 minutes, and its blob is then an orphan. On a full shard, one key has one abandonment in about 2 s.
The bound renews, so it relies on the reclaim of its records, which needs a compaction of the index.

**Tests.** `refused_parts_test.go` of package `removal`, and `full_shard_abandonment_test.go` of package `listing`.
