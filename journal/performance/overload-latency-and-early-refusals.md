# Partly open: slow answers in an overload, and refusals below the peak

The refusals below the peak are [fixed](../gateway/overload-of-slow-nodes.md). Only the first burst of an overload still gets slow answers.

**Found by** models' load runs: [6,130 requests took over 5 s](../testing/promise-check-second-release.md), and [a killed node caused 338 refusals](../gateway/overload-isolation.md) at 70% of the peak.

**Cause.** A gateway refuses by the length of its queue, once that has lasted for 1 s. So up to 512 admitted requests wait however slow the nodes are, and a longer stall looks like an overload.

**Neither breaks a promise.**

- An overload must get 503 in place of a write that is not durable. No document bounds the latency of an admitted request: [it waits up to 5 s for slots, and then starts](../../docs/http.md#admission).
  The 6,130 requests reached the load generator's own timeout of 5 s.
- A refusal is documented for 512 waiting requests, whatever the load is in relation to the peak. It has no effect.

On 5 real nodes, four of which ran for 20 ms of every 500 ms, 1,200 connections wrote through the fifth for 30 s. Every request was answered.
All 15,017 with `SlowDown` were answered within 1.2 s and absent afterwards. All 8,830 with 200 were readable; 554 of them took over 5 s, at most 6.3 s.

**Why it stays.** A change would only tune latency. Refusing sooner worsens the second symptom, and refusing later the first. Neither loses data or gives a wrong answer.

**Tests.** `TestLatencyOfAdmittedRequestsInOverload` and `TestBacklogOfLongStallBelowCapacity` are expected failures, against modelled nodes.
Both also assert the documented limit, which holds: each request is refused or started within 5 s. Refusing at the end of that wait would answer no sooner than that.
