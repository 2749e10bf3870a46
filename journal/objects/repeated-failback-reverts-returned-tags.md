# A repeated failback reverts the tags of a version that has returned

**Open. Found by** a model tester, by reading. Its script showed the bug in one run on two real sites, and passed without the trigger.

**Cause**, by reading. The returned version has the new primary's tags, but is not marked as edited, so the next adoption takes the old site's.

No fix has been attempted.

**Test.** `TestRepeatedAdoptionKeepsTagsOfReturnedVersion` is an expected failure.
