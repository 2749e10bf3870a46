# Another node's restart discarded ffmpeg's backlog

**Found by** a model tester.

**Symptom.** A node restarted while a stopping gateway stored ffmpeg's backlog. About 300 of 4,000 new segments were missing, and ffmpeg exited with 0.

**Cause.** A new coordinator cannot exclude a step of reference time before its start, so it counted every stored arrival, even that of an old tombstone, as later than an upload from before then.

**Fix.** For a write whose client reads no response, it converts that arrival with the offsets that it has seen.

**Cost.** If reference time steps forward during that restart, such an upload can undo a write that followed it by less than the step.

**Test.** `TestRestartRefusesOnlyOvertakenUnawaitedWrite`.
