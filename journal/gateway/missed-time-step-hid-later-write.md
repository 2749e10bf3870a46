# A missed step of reference time hid a later write

**Found by** a model's reading of [the cases of late writes](late-writes-that-look-new.md). It was not seen on real processes.

**Cause.** After a takeover, an arrival is converted through reference time, with the offsets of the last minute. A coordinator without contact to the controllers
can use an offset for longer. Its arrivals then looked older by the step, and a delayed write undid them. The same held if the next coordinator had missed a step back.

**Fix.** An arrival stores the last cluster time that its coordinator had received, and its age. The next one extends its minute by that age. If it has had no contact
for a minute itself, and the arrival has a later cluster time, it assumes that the arrival was just now.

**Cost.** After such an isolation, a write that has waited for over 600 ms can get `SlowDown` although nothing has overtaken it.

**Limit.** A reclaimed tombstone keeps neither value. It matters only for a write whose delay exceeds `tombstone-retention` less the step.

**Test.** `TestMissedStepOfReferenceTimeHidesNoWrite`.
