# A shard dropped a hint that it had not read

**Found by** a model, by reading. Reproduced in the simulation, not on real processes.

**Symptom.** If overload delayed the entry of an answered write and failed the shard's reads of its record, pages omitted the write.

**Cause.** The shard dropped the hint after 6 s. After a first fix it still did so after a minute, or at one false suspicion of a voter of the record.
An ended session also withheld its hints and uncommitted updates from the next one after a minute.

**Fix.** The shard repeats the read, and keeps the hint until one succeeds. It drops the hint only if a voter of the record is marked down or has been
suspected for 5 s, because a partition without a quorum must not fail the pages of others. An ended session hands over its updates until it is evicted.

**Limits.** A node above its limit of sessions could evict one that had ended over a minute ago, until [a later fix](evicted-session-lost-updates.md).

**Cost.** While a hinted record is unreadable although its voters run, pages that cover the name and writes under a quota of its bucket get 503.

**Tests.** `internal/domain/listing/hint_retries_test.go`. One case of `TestUnreadableHintStopsBlockingPages` required the stale page after a minute.
`TestWriteIsListedAfterLongOverload` requires that page to fail, and `TestUnreadableHintEndsAfterVoterFailure` has the other case.
