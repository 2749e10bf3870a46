# COMPLETED ignored later tags and locks

**Found by** a model that reviewed the code.

**Symptom.** A version showed `COMPLETED` while its new hold was still queued, so a failover could lose that hold.

**Cause.** The acknowledgment covered only the timestamps of versions.

**Fix.** The mark lists up to 16 unconfirmed edits, and beyond that one entry for all versions. Each message carries the list, and its acknowledgment clears it. So the next change of a key also repeats an edit whose event is lost.

**Cost.** One more write for each delivered edit.

**Test.** `TestStatusIsPendingUntilEditHasArrived`.
