# An unreadable sector of a short segment failed every start

**Found by** a model tester.

**Symptom.** `Open` failed with `input/output error` if the only block of the last segment was unreadable, although the index had all of its frames.

**Cause.** [The test for a failed disk](unreadable-sector-blocked-start.md) read both ends of the file, which here are in the bad block.

**Fix.** For a file of one block, it reads `identity.json` instead.

**Cost.** None on an intact disk.

**Test.** `TestBadBlockOfOneBlockSegmentDoesNotPreventOpen`, which also checks that an unreadable disk still gives an error.
