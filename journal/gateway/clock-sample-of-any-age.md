# A delayed write looked recent if its gateway's clock sample was old

**Found by** a model tester. A gateway served only GETs for 240 s, and then lost its packets for 1 s. A PUT whose client had timed out after 700 ms undid the DELETE that followed.

**Cause.** The gateway sent an upper bound of its send time on the coordinator's clock, and the coordinator took that for the exact time. The bound grew by 1 ms for each second
since the last reading, and reads renewed none. A reading whose request had been slow had the same effect.

**Fix.** The gateway keeps a lower and an upper bound, narrows both with each reply, and sends their distance. The coordinator checks a write by the lower bound, and stores
the upper one for later checks. So no error lets a write pass. A write first requests a reading if the distance is above 50 ms, at most once in 5 s for each node.

The first version caused a bug, which 2 of 600 further seeds showed. A prompt write with poor bounds was deferred, and then applied directly before an overwrite that had arrived 1 s earlier.
That overwrite is now checked against the deferred writes too (`TestDeferredWritePrecedesNoOlderOverwrite`).

Renewing old samples alone was rejected: it leaves the slow reading.

**Cost.** One round trip for the first write to a node after 25 s of only reads, and one byte in each write. While all replies of a node are slow, its writes look older by that delay,
and can get `SlowDown`. The bound needs cluster version 5.

**Tests.** `TestDelayBetweenGatewayAndCoordinatorCounts` and `TestOldClockReadingRefusesNoPromptWrite`.
