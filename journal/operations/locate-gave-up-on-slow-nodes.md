# `locate` said that a GET answers 503 while that GET succeeded

**Found by** a model tester, for whom `locate` called a live node silent after about 1 s under load.

**Symptom.** With five of 14 real nodes paused for 1.5 s, `locate` reported 503, `unavailable` and 7 of 12 fragments. A concurrent GET succeeded, and `verify` found nothing impaired.

**Cause.** `locate` ended its requests at the transport's first suspicion, which can take under 100 ms. `verify` already ignored suspicions.

**Fix.** `locate` ignores them for 10 s. The same run then reported 200 and 12 fragments.

**Cost.** With a paused holder, `locate` and the console's Locate wait until it is marked down (4.8 s in the rerun), or for 10 s.

**Test.** `TestLocateWaitsForSlowNode`.
