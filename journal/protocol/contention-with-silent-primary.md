# Contending primaries never skipped a dead third one

**Found by** a model, in the simulation.

**Symptom.** With a cut link between two primaries, and a dead third one that no controller marked down, listings got 503.

**Cause.** Each session waited 5 s for the handover of the dead primary, and no ballot lasted that long.

**Fix.** If a session ends during that wait, its node keeps probing the primary, directly and through relays. Once all probes have failed for 5 s, a session
makes only its last attempt. The probes end at an answer, an overload, a change of the placement, or after 15 s without a session. They need cluster version 3.

**Rejected.** Adding up the waits of sessions: between them the primary could return and acknowledge updates unobserved.

**Result.** On 5 real nodes without a controller majority, 18 of 17,463 listings failed before, and none of 18,028 after. None omitted a key.

**Cost.** Up to about 50 probes per second for each such partition and node.

**Tests.** `TestContendingPrimariesWaitForSilentThirdPrimary` and `TestSilenceOfPrimaryEnds`.
