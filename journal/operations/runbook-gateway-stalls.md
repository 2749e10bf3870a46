# The runbook tests overlooked a gateway that stalled for under 30 s

**Found by:** A model, by reading the code.

**How it showed.** A node that was paused for 3 s failed no runbook test.

**Cause.** The probe timeout had been raised from 1 s to 30 s, because a starved machine exceeded it.

**Fix.** The tests probe each gateway, and count only the time in which none of its threads runs or waits for a processor or disk. One such second fails the test. A gateway that spins is still found only after 30 s.

**Test.** `TestPausedGatewayCountsAsStalled`.
