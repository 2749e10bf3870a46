# A step of reference time made a later write look earlier

**Found by** a model tester. With `tombstone-retention=1s`, the controllers' clocks stepped 5 s ahead after a tombstone was reclaimed. A PUT at a paused gateway then revived the key.
A step before a takeover had the same effect with any retention.

**Cause.** Arrivals of earlier ballots and of reclaimed tombstones are stored in reference time, and were converted with the current offset.

**Fix.** Each node samples the offset between reference time and its monotonic clock every second, and keeps 10 minutes. It converts with the lowest offset since a minute before
the write that it checks, and stamps with the highest of the last minute. If the write is older than that history, any such arrival counts as later.

| Rejected by reasoning | Why |
|---|---|
| Date an earlier ballot's arrivals by the start of the current one | Every write that waits over 600 ms for a takeover would be refused |
| Date a reclaimed tombstone by its reclaim | Reclaims never stop, so every delayed write to a new key would be refused |

**Cost.** For a minute after a step, and after the start of a coordinator's process, a write that is delayed by over 600 ms can get `SlowDown` although nothing has overtaken it.

**What remains.** The previous coordinator may have been cut off from the controllers for over a minute, and have missed the step.

**Tests.** `TestStepOfReferenceTimeHidesNoReclaimedTombstone`, `TestStepOfReferenceTimeDuringRestartHidesNoWrite`, `TestDelayedWriteUndoesNoLaterWrite` and `TestArrivalFromClockThatFellBehindRefusesDelayedWrite`.
