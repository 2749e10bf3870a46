# A node exited if it needed a catalog snapshot on a full filesystem

**Found by** a model's reading of the code, and reproduced in the tests.

**Cause.** Only appended revisions had allocated space. A snapshot is a new file, and ENOSPC ended the start.

**Fix.** The empty file `catalog.spare` holds allocated blocks. After ENOSPC the snapshot is written into it, and it replaces `catalog.log`, whose blocks then form the next spare. If that fails too, a starting node waits for space.

**Cost.** Twice the size of the catalog file, plus 512 KiB, in each state directory. Earlier releases ignore the file.

**Tests.** `TestSnapshotIsSavedOnFullFilesystem` and `TestStartWaitsForSpaceInStateDirectory`.
