# A slow disk was taken for a hung one while it opened

**Found by** a model tester. A disk with syncs of 5 s served, but after a restart its node abandoned the opening.

**Cause.** Only some steps of the opening reported progress, so several syncs in a row counted as 15 s of silence.

**Fix.** During the opening, every slow system call that returns reports progress. A node's start therefore waits for such a disk.

**Test.** `TestSlowCallOfOpenShowsProgress`.
