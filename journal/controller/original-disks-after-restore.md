# Original disks restore no quorum after a restore of the controllers

**Found** by a model tester, on real processes. Three of five nodes started on empty disks, the controllers were restored from a current backup, and the
original disks returned. All 64 GETs got 503. After `partition rebuild --all`, all 64 succeeded.

**Cause.** A restore, or a detected rollback, discards the controllers' list of [replaced disks](../protocol/returned-original-disks.md), because it may be outdated.

**Failed attempt.** With the list kept, all 64 GETs succeeded without a rebuild. But if the original had returned and voted after the backup, a copy of it from before
that return was taken for the returned disk (`TestCopyOfAReturnedDiskIsOldAfterRestore`). Such a recovery announces no incarnation, so no voter could refute the copy.

**Rejected.** Keeping the list only in an unforced restore, for devices without a later loss. It was not shown that some reporting node always holds the
catalog revision of such a return. It would also miss the usual case: a backup from before the empty disk lacks the original's last position, and so cannot tell it from an image.

**Fix.** From cluster version 5 the list is in the catalog, so it has the original's last position whatever the backup's age. A returned disk votes only after a recovery, whose
quorum has stored the revision of its start. A restore keeps the list only if the silent nodes hold no quorum, so some node that takes part has that revision.

**Cost.** Up to four entries for each device. After a restore without the nodes' catalogs, the disk and its copy cannot be told apart, and `partition rebuild` uses its records.

**Tests.** `TestReturnOfAReplacedDiskIsRecognizedAfterRestore` and `TestCopyOfAReturnedDiskIsOldAfterRestore`.
