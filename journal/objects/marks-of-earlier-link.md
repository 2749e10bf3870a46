# The marks of an earlier link kept a new replica empty

**Found by** a model tester.

**Symptom.** A bucket was unlinked, emptied and linked again. Its backfill skipped the versions that it had deleted, and they showed `COMPLETED`.

**Cause.** A mark did not name its link, and was erased only by a later cleanup.

**Fix.** `Link.MarkID` is the revision that created the link, and a mark with another is void. Links and marks from before cluster version 5 both have 0, so they carry over without a comparison of dates.

**Cost.** One field in each mark. A link that is created before version 5 is active still inherits old marks.

**Test.** `TestMarksOfEarlierLinkAreVoid`.
