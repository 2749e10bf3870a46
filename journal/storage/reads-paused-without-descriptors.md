# A commit without file descriptors kept the reads of its device paused

**Found by** a model, by [reading](../testing/review-of-changed-tests-and-workers.md#the-pause-of-reads). It was shown only with an injected `EMFILE`.

**Symptom.** During a backlog, a commit's lookup in the index failed for lack of descriptors. Every uncached read of the device then waited, without a timeout, until that lookup had succeeded.

**Cause.** The first lookup of a frame pauses new reads until the frame is applied, and a failed lookup is repeated without a bound.

**Fix.** A failed lookup resumes the reads. The next attempt pauses them only for its own duration. They see no part of the frame, because its entries are published at its end.

**Cost.** None.

**Test.** `TestReadsContinueWhileLookupOfCommitLacksDescriptors`.
