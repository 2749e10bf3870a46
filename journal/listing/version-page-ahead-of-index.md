# A deletion that a version page had shown disappeared from listings

- **Found by** a model tester. After one node was killed, ListObjectVersions showed delete markers, and a later ListObjectsV2 listed their keys.
- **Cause.** Pages of versions and of paged uploads read records directly, and so showed changes that the shard had lost or not yet committed.
- **Fix.** If such a record may be newer than its entry, the page first has the shard read and commit it, with `listing.refresh`. That needs cluster version 3.
- **Cost.** One request, read and commit for each such key. A key with paged uploads always pays the request and the read.
- **Tests.** `TestChangeInVersionPageStaysVisible`, `TestChangeInUploadPageStaysVisible`.
