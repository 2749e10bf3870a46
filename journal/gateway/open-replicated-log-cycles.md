# Open: replicated log buckets still grow without clients

**Found by** the model that [fixed the plain case](replicated-bucket-logs-to-itself.md). Another model tested one turn of each cycle, without a second site.

**Cause.** With `EventTime` keys, the line of the replica's read is written at the end of its day, and the replica reads that object too.
If two buckets log to each other, `mayReplicateOwnLog` does not recognize the read, so each one causes a log object in the other bucket.

**Not attempted.** The check could cover the prefix of every bucket that logs to this one.

**Tests.** `TestPassiveLineWithEventTimeKeysCausesNoObject` and `TestGateway/logging-cycle`, expected to fail.
