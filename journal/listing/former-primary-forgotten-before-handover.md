# A former primary was forgotten before its listing handover

**Found by** a model, by reading the limits of [an earlier fix](listing-handover-after-move.md). It was shown and checked only in the simulation.

**Symptom.** A page omitted an acknowledged write if no feed request reached the shard after a move, and its first session began over a minute later, or after a second move.

**Cause.** The write was only in the memory of a coordinator that had left the list. Replicas forgot that device after a minute, and one that joined later never knew it.

**Fix.** A replica forgets a former primary only if it is also marked down. From cluster version 3, each reply to a handover names the former primaries that
its device knows, and the session asks those too.

**Limits.** The list is kept in memory. A session misses a former primary if every node that it asks has restarted since that move, or, before version 3, if its own has or joined later.
That is an open bug: graceful restarts and overload are no failures, yet a page omits the write until its Feeder gets a request through.
The expected failure `TestHandoverMissesFormerPrimaryAfterRollingRestart` shows it in the simulation, and requires convergence within a minute of the end of the overload.
No fix was attempted, because storing the list changes a format.

**Cost.** The start of a session sends one more request for each running former primary. If one is silent and not yet marked down, the first page waits 5 s, as for a current primary.
The reply has a second field, which earlier releases skip, and which is empty before version 3.

**Tests.** `internal/domain/listing/former_primaries_test.go`.
