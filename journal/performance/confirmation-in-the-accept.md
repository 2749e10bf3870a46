# The Accept confirms a write

**Problem.** A [read of the record](../protocol/write-on-older-record.md) and a check of the access each took a round before the proposal, so a hot PUT took four round trips and
a cold one five. The bound is two, and one more while the fragments precede the record.

## Options

| Question | Option | Verdict |
|---|---|---|
| A stale primary wins a ballot above that of the [barrier](../protocol/settlement-barrier.md) | Voters refuse its Prepare | Not built: each voter must track restricting changes, and elections fail during their propagation |
| | Promises name the voters' revisions, and it confirms its writes until it has them | Chosen |
| A voter refuses an Accept, which has an unknown outcome | Always propose at once | A revoked key gets 503 in place of 403 from a coordinator that is cut off |
| | Confirm first without a catalog lease | Chosen. The lease selects the answer, and safety does not depend on it |
| A voter has a later checkpointed record | The next ballot polls for every unchosen proposal | Not built: it would add up to 1 s to ordinary takeovers |
| | The voter reports the refuted version in its promises | **Wrong** (`9f58aa2d`): [it lost the later record](../protocol/refutation-from-stored-records.md) |
| | The proposal stores the version that it replaces | Chosen |

Commands without effect and updates by nodes still need a separate round, so the two earlier rounds became one, which cluster version 3 uses too.

**Cost.** A write that finds its partition without a quorum now has an unknown outcome: `ServiceUnavailable` in place of `SlowDown`.

## Latency

`go test ./test/simulation -run '^$' -bench CallDelays -benchtime 1x` gives each request and call the delay of the 240 machines, in virtual time and without CPU queues. Cells are p99 in ms, of one seed.

| | All | Hot PUT | Cold PUT |
|---|---|---|---|
| `4d29c61c` | 86.3 | 82.9 | 127.3 |
| This change, and early hedges of probes, which were not measured apart | 69.5 | 67.3 | 110.8 |
| Also of accepts | 67.1 | 65.2 | 105.0 |
| Also of small fragments | 62.7 | 65.2 | 87.8 |
| Also committing with 10 of 12 fragments. Not merged: repair would have to survey those writes | 60.1 | 65.2 | 79.9 |

The first version of the benchmark was wrong in two ways: its cold PUTs were streamed, and its nodes had almost no memory for plain copies.

## CPU

14 nodes at 3,360 operations/s, on a machine with a load average of 40 to 90. The clusters of each run ran side by side.

- Calls per operation fell from 4.97 at `3f63cf64` to 4.28. `register.observe` is 0.005 of those. The listing feed is 0.2, one for each write.
- By the code, an overwrite now has 4 record lookups if hot and 6 if cold, in place of 13 and 21.
- **No gain in CPU time was shown.** `9f58aa2d` used 1,853 and 1,209 µs per operation, and its parent 1,627 and 1,214. Two runs cannot exclude a loss.
- `e6f6ec91`, with the other changes of this release, used 1.20 to 1.23 times as much as `3f63cf64` in three runs. The cause was not found.
- In a profile, the functions of `register`, `quorum`, `object` and `listing` themselves have 5% of the samples, and the kernel has 50%, mostly in context switches and wakeups.

**Tests.** `TestRoundTripsOfSmallRequests`, `coordinator_confirmation_test.go`, and 1,500 seeds of `TestSimulationWithStaleCoordinators`, 2,000 of `TestSimulation` and 500 with an activation.
