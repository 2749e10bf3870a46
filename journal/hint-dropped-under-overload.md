# A shard dropped a hint that it had not read

**Found by** a model, by reading. Reproduced in the simulation.

**Symptom.** If the entry of an answered write was delayed and the shard's one read of its record failed, pages omitted the write after 6 s.

**Fix.** The shard repeats the read, and keeps the hint until one succeeds. It still drops the hint after 6 s if a voter of the record is
unreachable, because a partition without a quorum must not fail the pages of others.

**Limits.** The hint ends after a minute, so that one unreadable record cannot fail its pages for good.

**Cost.** Pages that cover the name can get 503 for that minute.

**Tests.** `internal/domain/listing/hint_retries_test.go`.

**Open.** After that minute, pages omit the write although no node has failed. `TestWriteIsListedAfterOneMinuteOfOverload` is expected to fail. No fix was tried.
