# A repeated failback reverted the tags of a version that had returned

**Found by** a model tester, by reading, and then on two real sites.

**Cause.** The returned version had the new primary's tags, but was not marked as edited, so the next adoption took the old site's.

**Fix.** It returns with that mark.

**Cost.** None.

**Test.** `TestRepeatedAdoptionKeepsTagsOfReturnedVersion`.
