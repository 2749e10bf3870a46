# A gateway committed abandoned writes after a suspension of its host

**Found by** a model tester. After 40 s of suspension, two PUTs and a DeleteObjects undid newer writes.

**Cause.** The pause detector read the monotonic clock, which stops during a suspension.

**Fix.** It reads the boot clock. So do the ages of blob receipts, of accept rounds with inline blobs, of idle ballots, and of stop reservations.

**Cost.** One system call for each reading.

**Tests.** `TestSuspensionCountsAsPause`, `TestReceiptsExpireDuringSuspension`, `TestStopReservationExpiresDuringSuspension`, `TestCoordinatorConfirmsItsBallotAfterSuspension`. No test suspends an accept round.
