# Tests that assumed an order which nothing guarantees

**Found by** CI (`TestGateway/abandoned-deletion`), and then by a model that amplified the races. Plain repetition had not shown them.

## Method

The race tests of `internal/` ran in a scratch copy, on a machine with a load average of 100 to 300.

| Injector | Detail |
|---|---|
| Goroutine delays | `go build -overlay` patched the Go runtime to sleep at a goroutine's start and wake-up, and around channel sends, `Mutex.Unlock`, `time.Now` and `write`. The probability falls with the visits of a call stack, so rare paths are hit. The limits were 60 ms, 400 ms and 2 s |
| Late catalog | A follower received polled changes up to 300 ms late, and reconnected up to 1.5 s late. `Sync` was not delayed |
| Late gateway | Only followers without a state directory were late, by 0.3 to 1 s. Only this one reproduced the CI failure: a change waits for the nodes, so delaying all followers hides a late one |
| Slow syncs | One in four took up to 1.2 s |
| `SIGSTOP` | The test and its children stopped for 0.2 to 0.9 s, or for 1 to 3 s |

## Fixed

| Test | Assumption | Fix |
|---|---|---|
| `TestGateway/abandoned-deletion` | The follower has a change once the controller has answered | `fetchBucket` calls `Sync`. Three other tests use it too |
| `TestGateway/self-logging` | A refused request is logged before logging is turned on | Only that request's line is allowed |
| `testKeyExpiry`, `testDeniedQueryCallsTakeNoTokens` (by reading) | The leader creates a key within its lifetime of 2 or 3 s, and so does not refuse it | `withExpiringKey` extends the lifetime after a refusal |
| `TestEpochWaitsForPermit` | The nodes confirm a restarted leader, and store a revision, within 750 ms. Their polls back off for up to 1 s | It waits for the confirmation, and repeats a permit request that is refused as unavailable |
| `TestSlowLeaderWithSlowFollower` | No stall of 300 ms causes an election, which its slow disks could never finish | It runs alone in its package, and asserts that no transfer starts. A second reader rejected an election timeout of 2 s as less strict, so a stall can still fail it |
| `TestFollowersReceiveTheCatalog` | A leader exists at the moment of the scrape | It waits for the metric |
| `TestNodeOfASecondInitializationIsRefusedAfterARestore` | One attempt of 2 s fetches the catalog | A follower fetches it |
| `TestJetStreamStoresEachEventOnceAcrossRestart` | The messages of a failed delivery have all reached the server | It flushes the connection before it creates the stream |
| `TestSuspensionAddsToIdleDuration` | Two clock readings are less than 50 ms apart | The injected clock stands still |
| `TestDeadlineShowsWhetherRequestWasSent` | A request arrives within 500 ms | It has 5 s |
| The command tests of `bench` | A probe takes less than 1 s | They set `--probe-timeout`, as the other tests did |
| `TestOpenLoopMeasuresFromTheScheduledTime` | None: `bench` read the clock separately for its schedule and its report, so a stall between them shortened the reported duration | Both use one start time |

`TestDelayedRequests/late-ffmpeg-upload` showed a [bug of the gateway](../gateway/delays-that-misdated-writes.md). A CI run at a load average of 300 showed two more:

| Test | Cause | Fix |
|---|---|---|
| `TestStartAndDeletesAfterPowerLossOnFullExt4` | A new mount namespace kept the stopped filesystem, so `mount` reused it and every call got `EIO`. `unshare -m` beside the test reproduces that | `losePower` mounts a copy of the image |
| The scenario `site-failover` | The first fence of the failback was not yet in force, 5 s after its site had resumed. It did not recur in 6 runs, nor in 6 before the changes for slow nodes | None. Repeating the command after that error was tried and reverted, because it makes a fault test more lenient |

## Still dependent on the host

| Tests | Condition |
|---|---|
| Those with a real cluster, such as `TestGateway` | A stall of the whole machine for about 5 s. The product then correctly answers 503 |
| Restores with three or five controllers, `TestCredentialsAreIssuedWithSlowDisks` | Stops every 2 s, which never let a leader last |
| `TestWritePipelinedBehindLongDownload` | The process is stopped for two thirds of the time |
| Writes in the tests of `internal/service/s3` | The gateway is delayed for 900 ms within a change of a bucket, which then correctly gets 503 |
