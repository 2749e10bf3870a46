# A sparse copy of the ring blocked a full flash drive

**Found by** a model tester.

**Symptom.** After `index/` was moved with a sparse copy, and another program filled the new drive, deletes timed out and no node started.

**Cause.** Commits on a full filesystem rely on `wal` owning all its blocks. The copy had turned its zeros into holes, and `Open` accepted that.

**Fix.** `Open` rewrites the file in place if it has fewer blocks than its size. If the drive is already full at that start, it logs a warning, and the next start tries again.

**Cost.** One write of up to 32 MiB after such a copy, and at each start on a filesystem that compresses.

**Test.** `TestOpenFillsHolesOfWriteAheadLog`.
