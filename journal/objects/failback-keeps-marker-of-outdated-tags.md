# A failback kept the delete marker of an expiry by outdated tags

**Found by** a model tester, by reading, and then on two real sites.

**Symptom.** The old site had retagged a version to keep it. It got those tags at both sites, and stayed hidden.

**Cause.** The adoption compared the tags only for a version that the expiry had removed.

**Fix.** It is a [conflict](tag-conflicts-in-a-failback.md), and the tags stay, so a repetition reports it again. Removing the marker would need a permit.

**Cost.** The operator deletes the marker and repeats the command.

**Test.** `TestFailbackReportsExpiryMarkerOfOutdatedTags` and `TestFailbackAdoptsTagsBelowReplicatedExpiryMarker`.
