# A failback keeps the delete marker of an expiry by outdated tags

**Open. Found by** a model tester, by reading. Its script showed the bug in one run on two real sites, and passed without the trigger.

**Cause**, by reading. The adoption compares the tags only for a version that the expiry has removed. A version behind a marker gets the new tags, and stays hidden at both sites.

No fix has been attempted.

**Test.** `TestFailbackRemovesExpiryMarkerOfOutdatedTags` is an expected failure.
