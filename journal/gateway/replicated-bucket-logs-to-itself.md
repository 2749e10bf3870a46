# A replicated bucket that logged to itself grew forever

A model found it, and left an expected-failure test. Both sites gained an object every 5 s without any client.

**Cause.** The replica's read of each log object was logged, which caused the next one.

**Fix.** The line of the owner's read of such an object by version ID waits for the next log object that another line causes. The replica uses an ordinary key,
so omitting the line would hide a client's reads too.

**Cost.** A crash of an idle gateway loses those lines. With `EventTime` keys they are written at the end of their day, which is one object a day for each
gateway. Two buckets that log to each other are not covered.

**Tests.** `TestPassiveLineWaitsForAnotherLine`, `TestReplicatedBucketThatLogsToItselfStopsGrowing`.
