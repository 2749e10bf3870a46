# `imports finish` ended a link

**Found by** a model tester.

**Symptom.** At a replica the command succeeded. The bucket then took writes, and its rules acted.

**Cause.** `replication unlink` sends the same change to the controllers, and the command did not check for a link.

**Fix.** It refuses a replicated bucket, as the other `imports` commands do.

**Cost.** None.

**Test.** `TestFailbackCommand`.
