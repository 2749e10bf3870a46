# One stall of the host excused a whole load, and a log can feed itself through a replica

A model that wrote none of the changes read the tests that had changed before the fourth release, and aimed faults at the new workers.

## Second reading of changed tests

| Change | Verdict |
|---|---|
| Loads of `test/cluster` (`f829c54f`) | **Weaker.** One stall at any time excused every `SlowDown` of the load, and only three were checked for their cause. Now each must be an overtaken write, with a stall during that request. That was still weaker, so the exception was [then removed](slow-hosts.md). |
| `scripts/test-release` | **Weaker:** nothing ran concurrently. It now also writes 500 distinct keys on 64 connections. |
| The pacer's tests (`c1acc3bc`) | **Weaker:** they divided by the product's factor, so they passed with the former factor too. With literal rates, the factors 1 and 30 both fail. |
| Openings of devices (`b55960c1`) | As strict, and one checks `Close` now. `TestSlowDiskDoesNotBlockOtherDevices` fails without the limit on the delay. |
| Slow leaders and the HTTP server (`e372c7c1`) | As strict: the injected delays and the assertions are the same. |
| The disk check and its test (`fdace54e`) | Stricter. A holder that is not reopened causes a reported loss, and hides none. |
| Tests of the catalog without secrets | As strict for the new rule, under which a daemon sees the IDs of keys. |
| Simulations of links, `TestSlowTransfersRefuseAnotherTenantBelowItsFairShare`, `test/formats` | Stricter. |
| The mutants `usage-follows-move`, `replica-takes-no-delete` and `mirrored-delete-applies-once` | As strict, and each was caught in a run. |
| `TestImportRevivesNoDeletedVersion` (`241b10cb`) | As strict about revival. Its repeated DELETE now names a listed version, because one beyond the 256 of a mark is refused, as documented. |
| `deployment_test.go`, `TestLinkListsOnlyItsOwnBucket` | Stricter: a revoked token still obtains nothing, and the error must be the right one. |
| The baseline of a mutant (`dfc1a44e`) | As strict together with the ordinary test job, which finds a test that fails only in its whole package. |
| `TestRestoreWithCatalogsOfStartingNodesNeedsClusterVersion3`, `TestRestoreWithNodeCatalogsActivatesTheCommonVersion` | Stricter: `TestRestoreWithNodeCatalogsNeedsClusterVersion3` requires the refusal also when nodes run. |
| `TestSilentQuorumOfTheNextListMayHideAMove`, `TestHandoverReachesFormerPrimaryUnderSecondBallotAtBaseClusterVersion` | No loss: their code for cluster version 2 is gone. |
| `TestHandoverMissesFormerPrimaryAfterRollingRestart` | Stricter: the expected failure became the assertion `checkIndexAfterRollingRestart`. |
| `TestHandoverSurvivesBallotWithoutSessionAfterMove` | No loss: `TestHandoverReachesFormerPrimaryUnderSecondBallot` has its steps. |
| `TestFetchesAreBoundedOnlyBehindHungOrSlowReads`, `deliverer_test.go`, `staleCatalog` | The first keeps both cases and adds one. The others add locks and an optional catalog, and keep every assertion. |
| The [load with a paused node](promise-check-new-capabilities.md#errors-of-the-checker) | Weaker than its first form, but right: both omitted kinds of 503 are permitted, and the unexplained kind still counts. |

Three tests of `test/cluster` passed twice under the new rule, with their filesystem frozen 28 times for 1.5 s. No write was refused, so only a unit test has used the exception.

## The find

A bucket that logs to itself and is replicated grows without a client: the replica reads each log object by S3, which makes the next one.
After 110 s it had 22 log objects, and an equal bucket without a link had one. It is a known issue, with `TestReplicatedBucketThatLogsToItselfKeepsGrowing`.

Rejected: a header that suppresses the line, which any client could send to evade the audit; and omitting reads below the log's prefix, for the same reason.
Omitting the link's key needs its ID in the primary's catalog, and the formats were frozen.

## Aimed cases that passed

Each ran once, on local processes.

| Suspect | Faults | Result |
|---|---|---|
| A traffic report counts twice | 41 kills and pauses of controllers, so that reports timed out; a restart of each node; a kill of all controllers | 34,620 reads counted, of 34,620 that succeeded |
| An observer changes something, or sees a secret | 19 reading commands, with passwords in the URLs of targets and no encryption; 12 changing commands | No secret was printed, and all 12 were refused. `verify` reports its refusal as unreadable partitions. |
| The removal log loses or repeats entries | Four kills of a removed node; the removal of a second node; both switched off | All 600 entries remained, none twice, and `--limit` returned the newest |
| A log reaches another tenant | A foreign target; another tenant takes the target's name and permits deliveries while lines wait; 11 unusual prefixes | No other tenant got a line, and no prefix broke its bucket. The memory limits were only read. |
| Mirrored deletes pass a breaker | 1,100 deletes against a limit of 300, with three kills each of the replica's leader and a node | 115 passed. After the resets, exactly the 400 other versions remained. |
| The scan of a staged page differs from lookups (`f5692c4a`) | A build that compares both: the tests of `register`, and 593 keys with common prefixes across an old disk and a drain | No difference in 6,383 comparisons, 21 of them with a queued record |
| A resumed gateway fails transfers (`f2cf005f`), or a deferred write becomes current (`561e021c`) | A pause of 17 s; an overwrite, a delete or nothing 6 s after it | 12 cold transfers succeeded. Six deferred PUTs succeeded and three got `SlowDown`. None became current. |

## The pause of reads

Reading found no deadlock in `readPause`: the applier's lookups do not pass `admitRead`, and `applyFrame` resumes the reads after an error too.
A lookup that lacks file descriptors keeps them paused while it retries. With the pause forced at every lookup, 165 tests of `storage` passed, and only the test
of its absence failed. The run ended at its limit of 90 s with no goroutine in `admitRead`, so the remaining tests did not run.
The bounds on probes and pages during a backlog, `confirmRefusal` and the fix of the usage counter were only read.
