# The expiry of many versions paused on full devices

**Found by** a model's reading of the code, with the [delete marker](delete-marker-on-full-disks.md).

**Cause.** At 16 KiB the trash of a key moves to a page. That was an ordinary blob, which full devices refuse, so the expiry or purge waited for `trash-retention`.

**Fix.** From cluster version 5 a node stores a trash page with `putRequest.UsesReserve`, under both policies. A device gives such blobs a quarter of its reserve, and none of the headroom of its index.
The earlier attempt had no such bound, and could have stopped the deletes of clients. A replaced page is garbage, which a full device frees after 5 s.

**Measured** on five full real nodes, with 300 versions of one key in a hot bucket. In two runs all 299 due versions expired in 46 s. Before, 47 were left after 150 s in one run, in which some space had become free.

**Cost.** A hot trash page no longer travels with its record, so it takes one more round trip. Deletes can have a quarter less of the reserve.
Beyond that quarter, 128 MiB on a device of 4 GiB or more, the expiry still pauses: what can be undone takes space until `trash-retention` has passed.

**That remainder is an open bug.** `TestExpiryOfManyVersionsAtEndOfReserve` is expected to fail. Three ways out were considered, and none was built.
A larger share, or more trash in the record, only moves the limit and takes the space that deletes need. An expiry without the trash could not be undone.

**Tests.** `TestExpiryOfManyVersionsOnFullDevices`, which was an expected failure, `TestTrashPagesLeaveEndOfReserve` and `TestBlobsThatFreeNoSpaceTakeQuarterOfReserve`.
