# The eviction of an ended session discarded acknowledged updates

**Found by** a model, by reading the limits of [an earlier fix](hint-dropped-under-overload.md). It was shown and checked only in the simulation.

**Symptom.** A page omitted an acknowledged write after overload had ended the shard's session and kept all requests from it for a minute.

**Cause.** A node above its limit of sessions evicted an ended one after a minute, whether or not a later session had collected its updates and hints.

**Fix.** The session stays until a successor has requested the last page of its handover. If none has after a minute, the attempt to evict it sends the shard a scan
of no names, which opens a session and waits for its handovers. A success permits the eviction, as does a missing shard or bucket. After any other error the next attempt waits for a minute.

**Cost.** During an overload, a node can stay above its limit by the updates of its ended sessions.

**Tests.** `internal/domain/listing/evicted_hint_test.go`.
