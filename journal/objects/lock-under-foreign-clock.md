# One site's wrong clock ended a retention early at the other

**Found by** a model tester.

**Symptom.** The primary's clocks were two days late. A default retention of one day had ended when it reached the replica. A replica that had stepped its time ahead did the same to correct dates.

**Cause.** What lengthens such a lock lies in the time gaps of one catalog. The other site compared the bare date with its own time.

**Fix.** GET and HEAD state the time against which the retention is checked (`x-ringstore-lock-time`; `Date` for other stores). The destination stores by how much its cluster time is ahead of that, as `Lock.ClockOffset`, and subtracts it in each check. A backfill corrects existing versions.

**Cost.** One response header for a locked version. The offset also lengthens later retentions of that version.

**Test.** `TestRetentionOfLateSourceLastsItsRemainingTime`.
