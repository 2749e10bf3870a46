# Deletes that arrive one by one all overtake a failed version

**Open. Found by** a model tester, by reading. Its script showed the bug in one run on two real sites, and passed without the trigger.

**Cause**, by reading. The limit of overtaking deletes is counted for each message. After 256, the mark cannot show that the failed version was not deleted, so it is a conflict.

No fix has been attempted.

**Test.** `TestSingleDeletesLeaveUnreadableVersionReplicable` is an expected failure.
