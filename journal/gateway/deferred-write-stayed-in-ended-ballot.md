# A deferred write waited in a ballot that had ended

**Found by** a model, which traced the attempts of the writes that failed two cluster tests [under disk freezes](../testing/slow-hosts.md#disk-freezes).

**Symptom.** A write to a key that other clients kept overwriting got 503 after 12 to 20 s, often with an unknown outcome.

**Cause.** An [overtaken write](overtaken-writes-wait.md) waits up to 8 s in its coordinator's memory for the next overwrite of its key. A stall that delays writes also
changes ballots. The write then stayed with the old ballot, while every overwrite went to the new one. One traced attempt took 8.00 s, and got "ballot has ended".
Others took 6 to 7 s, until the gateway found the successor and gave them up, which made their outcome unknown.
Each new ballot also restarted the 8 s, so a write to a quiet key could reach the gateway's deadline of 20 s, with an unknown outcome too.

**Fix.** A closed ballot refuses its deferred writes within 100 ms. That refusal is certain, so the gateway sends them to the current coordinator.
A deferral ends 2 s before the write's deadline. The first change alone left the unknown outcomes of quiet keys. Those keys still get `SlowDown`.

**Cost.** Each deferred write checks its ballot ten times a second, for up to 8 s.

**Tests.** `TestDeferredWriteFollowsChangeOfBallot` and `TestDeferredWriteIsRefusedBeforeItsDeadline`. Each fails without its change.
