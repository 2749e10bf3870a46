# Open: slow answers in an overload, and refusals below the peak

**Found by** models' load runs: [6,130 requests took over 5 s](promise-check-second-release.md), and [a killed node caused 338 refusals](overload-isolation.md) at 70% of the peak.

**Cause.** A gateway refuses by the length of its queue, once that has lasted for 1 s. So up to 512 admitted requests wait however slow the nodes are, and a longer stall looks like an overload.

**Why it stays.** No change was tried. Refusing sooner worsens the second symptom, and refusing later the first. Neither loses data or gives a wrong answer.

**Tests.** `TestLatencyOfAdmittedRequestsInOverload` and `TestBacklogOfLongStallBelowCapacity` are expected failures, against modelled nodes.
The first also asserts the documented limit, which holds: each request is refused or started within 5 s. Refusing at the end of that wait would answer no sooner than that.
