# A failback revived a version that the old site had retagged and expired

**Found by** a model tester, on real clusters. The fixes after 98c747e1 had caused it: that release applied every expiry.

**Symptom.** The version returned at both sites with its earlier tags, so no rule expired it again. The command exited with 0.

**Cause.** The new primary ignores the old site's expiries, and the edit existed only in that site's trash. The sender then acknowledged it.

**Fix.** A message names the expired versions with unconfirmed tags. If the primary holds one, the key stays deferred as a [conflict](tag-conflicts-in-a-failback.md).
The names come from the record, because the edit's event can arrive and be acknowledged before the expiry's.

**Rejected.** Applying the expiry would remove a version that may be current at the new primary.

**Cost.** One field in the unreleased protocol. The comparison of step 1 does not show this conflict.

**Test.** `TestFailbackReportsVersionThatTheFormerPrimaryHasRetaggedAndExpired`.
