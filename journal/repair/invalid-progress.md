# Daemons logged `invalid progress` at the first start

**Found.** By a model, in the logs of [240 machines](../measurements/240-machines.md).

**Cause.** A daemon that had received the first ring before its node saved the progress of a survey. The node took the unknown partition for bad input.

**Fix.** A missing ring is a stale map, which the daemon repeats without a warning. It costs nothing.

**Test.** `TestProgressOfRingThatNodeLacksIsNotInvalid`.
