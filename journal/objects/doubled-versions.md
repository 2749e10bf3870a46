# A version that the fourth release had stored twice survived its DELETE

**Found by** a model tester, on two real clusters. [The first fix](trash-restore-at-two-sites.md) kept a restore from doubling a version, and left the existing records.

**Symptom.** A DELETE by ID succeeded and removed one descriptor, so the version stayed readable. Breaks P2.

**Cause.** Every lookup took the first descriptor with the ID. In a page it took that one even if it was removed. A promotion can also leave the second
in a page whose bounds exclude it, from which it returned later.

**Fix.** Every removal of a version drops all its descriptors in one update, and a listing shows it once. The issuer names the paged ones, and searches the page just below a promoted version too.

**Rejected.** Dropping the second descriptor whenever a record is decoded: its lock may differ, and its blob would count as garbage while an older node still references it.

**Cost.** In a bucket that has had an import or a link, removing the last promoted version reads one page. A lock on either descriptor refuses the removal, and an edit reaches only the first.
Paged duplicates need cluster version 5.

**Tests.** `TestDeleteRemovesDoubledVersion` and `TestLockOfDuplicateRefusesDelete`.
