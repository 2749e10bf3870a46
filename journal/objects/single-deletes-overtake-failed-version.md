# Deletes that arrived one by one made a failed version a conflict

**Found by** a model tester, by reading, and then on two real sites.

**Symptom.** After 300 deletes of its key, a version that a policy had denied the link never arrived.

**Cause.** A mark lists 256 removals, and any older absent version may be among the rest. The limit on overtaking deletes applied to each message.

**Fix.** The receiver reads a version at the other site after it has read the key, and the key's sequence fences the commit. So that read proves that no earlier delete from there covers the version.
The mark keeps a second bound for the removals that began here, and only that refuses it. The limit on deletes is gone.

**Rejected.** Counting the deletes across messages would make them wait for as long as the policy lasts.

**Cost.** 2 bytes for each entry. A delete marker is not read, so it keeps the old bound, and the deletes of its message wait if it fails.

**Test.** `TestSingleDeletesLeaveUnreadableVersionReplicable`, `TestOnlyReadAtOtherSiteOutweighsItsFoldedDeletions` and `TestVersionBelowFoldedDeletionsOfClientsIsAConflict`.
