# Retried writes kept a returned disk from recovering

**Found by** a model tester. Three disks of five hung, the controllers were killed, 32 clients retried PUTs, and one disk returned. In two runs, 19 and 7 of 64 GETs stayed at 503.

**Cause.** Without a leader, processes ignore offline marks, so each write started a pre-vote that waited for the two offline voters.
A replica runs one election at a time, and a recovery that found one in progress gave up.

**Fix.** A pre-vote that has found a recovering voter ends once only refusing voters could complete it. That changes no promise, and its caller retries.
All 64 GETs then succeeded twice. But in the simulation, 256 writers of one partition still started the short pre-votes without a gap, for over 60 s.
So a recovery without an active quorum now also reserves the next election. It sends the same requests as before.

**Rerun.** On real processes, all 64 GETs succeeded with 32 and with 256 writers.

**Cost.** While a voter recovers, a transient refusal by others can cost a write one more attempt.

**No bug.** A first test did not mark the two offline devices, and never recovered. That is [the rule](../../docs/recovery.md#restarts): such a recovery needs every voter that is not marked down.

**Test.** `TestRetriedWritesDoNotStarveRecoveryBesideOfflineDevices` fails without either change.
