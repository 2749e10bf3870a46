# Tests that needed a fast host

**Found by** CI, and then by a model with fault injection.

**How it showed.** `TestLateDeviceReplacesOneThatCannotStart` failed because one write to a healthy disk took 250 ms. The test shortened
the timeout of an opening to 150 ms, and the same field was the stall timeout of the open device.

## Method

Besides reading the tests that use the real clock, they ran under three injectors, on 32 cores with a load average of 50 to 160.

| Injector | Covers | Limit |
|---|---|---|
| `strace -f --seccomp-bpf -e inject=fsync,fdatasync:delay_exit=400ms`, or 1.5 s for every 25th call | Slow syncs in one process | It misses the AIO writes of the write-ahead log |
| `TMPDIR` on a loop-mounted ext4, frozen with `fsfreeze` for up to 2 or 3.5 s after every 2 to 6 s | Every write of whole clusters | It needs a private `/dev/shm` |
| `SIGSTOP` of the test binary for up to 1.5 s after every 0 to 1.5 s, or for up to 0.8 s after every 0 to 12 s | Waits for a processor | The first rate is above what some product timeouts tolerate |

## Fixed

| Tests | Cause | Fix |
|---|---|---|
| Five of `internal/service/node` | The shared timeout | `openTimeout` and `stallTimeout` are separate. With 400 ms for each sync, five failed before and none after |
| `TestLeaderWithModeratelySlowDisk` | One write of 250 ms in each 20 s excludes every successor | The Raft logs are on a tmpfs |
| `TestWorkDoesNotAgeRequest` | A real pause of 500 ms counted like the injected one | The injected clock stands still |
| `TestSlowDownloadAboveMinimumRate` | Late reads added up to a rate below the minimum | Reads follow a schedule |
| That test and `TestStalledResponse` (by reading) | The stall timeout of 200 ms could precede the request | The request is sent before the server starts |
| `TestHungDiskOfIdleDeviceIsFound` (by reading) | A delay of the real disk could count as the injected stall | The device cannot stall before the injected call hangs |

Rejected: `testing/synctest` for the tests of `node`, whose hung disks are FIFOs that would stop its clock; and accepting every overtaken write,
which would hide a delay that the product causes after a fault. For a while, the loads of `test/cluster` accepted that refusal during a measured stall of the host (`f829c54f`, `f45d8ac8`).
That made fault tests more lenient, and 28 freezes of the filesystem never needed it, so any error fails them again.

## Still dependent on the host

| Tests | Condition |
|---|---|
| `TestServiceContinuesWithoutTwoNodes`, `TestRemovalsWithShortRetentionsLoseNothingUnderLoad` | [Disk freezes](#disk-freezes) of up to 2 s after every 1 to 2 s. They passed both runs with freezes after every 2 to 6 s |
| Loads in `test/cluster` | A disk that stalls for 600 ms can cause an [overtaken write](../../docs/http.md#order-of-arrival) |
| `TestSlowLeaderWithSlowFollower`, `TestIdleConnectionOutlastsStallTimeout` (by reading) | The process is stopped for 2 s at the wrong moment. Both measure a timeout of the product on real sockets |
| `TestRestoreAdoptsNewestCatalog`, `TestForkOutlastsTheLeader` | The process is stopped for half of the time, probably because leaders then change. The package passed six runs at the lower rate |
| `TestLongPollPingsOnlyAfterItsDeadline`, `TestWritePipelinedBehindLongDownload` | The process is stopped for three quarters of the time |
| `TestBinary`: `dev`, `renewal`, `client_renewal` | They failed only under `strace`, where processes were seen to exit late and certificates of 15 s expired. They passed both runs on the frozen filesystem |

## Disk freezes

At the fourth release each of the two tests failed 2 of 3 runs, because up to four writes got `ServiceUnavailable` with an unknown outcome. A model repeated that
with freezes of 1.5 to 2 s after every 1 to 2 s, at a load average of 150 to 370, and traced the attempts of the failed writes. 9 of 16 runs failed, and no answer was wrong.

The traces show overtaken writes that [wait for the next overwrite](../gateway/overtaken-writes-wait.md) of their key, while the freezes keep changing ballots.

| Cause | Is the product at fault? |
|---|---|
| The write waited in a ballot that had ended, or until the gateway's deadline | Yes, and [both are fixed](../gateway/deferred-write-stayed-in-ended-ballot.md) |
| No overwrite follows, because the key is quiet or the load has ended | It gets the documented `SlowDown`, which no rule without a clock can avoid |

With the first fix alone, 7 of 12 runs failed. With both, 1 of 6 failed, with `SlowDown`; the machine's load varied, so those rates say little. The tests are unchanged.

`TestHungDiskDoesNotBlockOtherDevices` and `TestSlowDiskDoesNotBlockOtherDevices` passed 6 runs each under the same freezes. No opening is abandoned before one device has opened.

## Mutants of `test/cluster`

That package can exceed the runner's 10 minutes on two processors. Each of its seven rows now names the test that must catch it, and each was caught.
The rows of `test/simulation` that took over 500 s still run their whole package.

## A wrong guess

`TestAcknowledgedObjectsSurviveCrashOfAllAndLossOfTwo` could not read its objects in 6 of 7 runs on the frozen filesystem. The guess was that slow
commits kept the leader from marking nodes down, but the logs showed them down after 10 s. The filesystem was private to a mount namespace that shared
`/dev/shm` with other clusters. Their nodes remove the log positions whose credentials they cannot see, so a crash counted as a power loss.
With a private `/dev/shm`, 4 of 4 runs read every object.

## Two cores without root

`go test -timeout 40m ./...` passed at dfc1a44e in 47.5 minutes, from an empty build cache and on cores that other jobs shared.
