# A lost page blocked the writes to a key with many pages

**Found by:** a model tester, by reading the unreleased merging of sparse pages.

**How it showed.** Only in the test below: from 192 pages on, every spill failed.

**Cause.** A spill first merges the two smallest pages, and returned the error of reading them.

**Fix.** That error ends the spill only if the key has no room for another page. Cost: such a key can reach its limit of pages sooner.

**Test.** `TestUnreadablePagesDoNotBlockASpill`.
