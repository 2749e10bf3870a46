# A rule that keeps a number of versions never expired one that had arrived late

**Found by** a model tester, in the first form of [the insertion below pages](insertion-below-pages.md).

**Cause.** The count of newer versions omits the page that covers an inserted one, and only a later write caused the spill.

**Fix.** An import ends each key with the spill of its inserted versions. The key is repeated if that fails.

**Cost.** One read of the record, and one page for each page that has received versions.

**Test.** `TestFinishedImportLeavesNoVersionWithinAPage`.
