# The last checks of cluster version 5

Models ran these on one machine with 32 cores, which they shared. The commits differ from the last one by small fixes of failbacks and rate limits.

| Check | Commit | Result |
|---|---|---|
| `TestSimulation` | `aa1191a6` | 30,000 new seeds passed |
| `TestSimulationWithDivergedHistories` | `bb111114` | 20,000 new seeds passed. The model accepts two documented conflicts, and lacks a failback's wait for the backlog |
| Recorded requests under faults, with a second site and an import | `ccb68658` | 84,000 operations without a violation |
| Rolling upgrade from the third release | `ccb68658`; `bb111114` | One 503 while encryption was enabled; no error |
| The same from the fourth | `ccb68658`; `bb111114` | [One 503 each](unexplained-observations.md). All four runs exclude the refusals of overtaken writes to contended keys |
| ceph/s3-tests over HTTPS with Vault | `2d37fb42` | 677 passed, against 676 on the fourth release, and none was lost |
| Mutants that were added since the fourth release | `c066f2e6` | 278 of 424 were run, and all were caught. The 364 older ones in changed functions were not run. A sample of all mutants had one survivor, `replaced-index-is-refused`: another check gave the same kind of error, so its test now requires the cause |
| `go test ./...` on two cores without root | `2d37fb42` | Every package under `internal` passed. I stopped it after 56 minutes, during `test/cluster`, because other work shared those cores |

## Chaos

All four runs had seed 876739606.

| Load average | Result |
|---|---|
| 966 | Failed, because [the scenario was wrong](chaos-without-second-primary.md) |
| 214 | A drain exceeded the timeout of its step after 15 minutes, when its moves had just finished |
| 363 | Two moves remained at the timeout of a step, after 5 minutes |
| 30 to 130 | Passed: 20 minutes, all 19 procedures, and 205,937 answered operations |

In both timeouts the moves were still advancing, and no limit was changed. I did not prove that the load was their only cause.

## 240 nodes

At a load of about 900, `returning-node` and `misrouted-purge` failed, because a change of a bucket did not come into force in time. Their controllers were starved and had lost their leader.
