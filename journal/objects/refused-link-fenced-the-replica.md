# A refused link left the other bucket read-only

**Found by** a model tester, at the limit of 256 targets and links.

**Cause.** The command changes the replica first, and did not undo that.

**Fix.** After a refusal it unlinks a new replica. After any other failure it says that the bucket is read-only, and how to end that. The docs state the limit.

**Cost.** The bucket keeps its versioning, and like any unlinked one takes no import.

**Test.** `TestFailbackCommand`.
