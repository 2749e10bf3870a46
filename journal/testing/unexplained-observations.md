# Observations that remain unexplained

A model went through these, on one machine with 32 cores at a load average of about 100.

| Observation | Tried | Result |
|---|---|---|
| `TestNodeRemovalContinuesAfterFailover` failed under load | 190 runs, up to four at once on one core | All passed. The message of the failure was not kept. |
| The rolling restart's transfer of leadership timed out | 6 runs on two cores | All passed. Slow syncs show [a cause](../controller/late-leadership-transfer.md). |
| A runbook test failed under load | Read [the report](../protocol/slow-is-not-failed.md) | Its name and message were not kept. |
| A daemon exited | Read the same report, and the daemon's start | After it has connected, only a signal or a panic ends a daemon. The report names two failures of the start, an overloaded leader and a [taken port](test-port-reservation.md). Both are fixed; which occurred is unknown. |
| [The last moves of a drain took 20 s](../measurements/240-machines.md), and the generator's first probes had no answer | Read the reports | No cause found. They took 240 machines, and were not repeated. |
| [Scans kept machines saturated](../gateway/overload-recovery.md) | Read the report and the backlog | Each partition backs off on its own, and a change of availability resets that. There is no common limit. Not reproduced. |
| [A snapshot download stalled](../gateway/overload-recovery.md) | Read the report | It followed TCP memory pressure, and chunks are smaller since. Not reproduced. |
| [A split waited for minutes](../measurements/scale-bottlenecks.md) | Read the report | It waits for the erasure of an abandoned target. Not reproduced. |
| [Requests took 1 s beside a slow disk](../controller/failure-detection.md) | Read the report | No cause found. Not reproduced. |
| Three listings were each wrong by one key around restarts in a cluster that mixed this release and the second. They converged. | 71 graceful restarts with only this release, and 15,776 listings | Not reproduced. The second release has such bugs. Mixed clusters were not tried again. |
| Two rolling upgrades from the fourth release each had one 503 in about 80,000 requests, while a node restarted. One PUT had waited 26 s at a load of 300. The other, to a busy cold key, was refused after 11 s because its blob had "too few readable copies" | Read the messages | No cause found. Neither lost data or gave a wrong answer. Several earlier upgrades had no such error. |
