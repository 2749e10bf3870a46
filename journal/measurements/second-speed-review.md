# Review of the second speed pass

A model that had written none of the code read the protocol changes after `53894c7`, and every change to an existing test after `2f2076d`.
The method was reading: state the invariant, then search for a schedule that breaks it. Only the suspected bugs got new tests.

## The bug: void receipts after an early commit

P1 requires all 8 data fragments at the reply. The coordinator used to check the incarnation of every receipt. After an early commit it
sees only the first 10, and nobody checked the other two. If the holder of a late data fragment lost its disk while the commit was delayed,
the PUT succeeded with 11 fragments but only 7 data fragments. No object was at risk, and the survey would have repaired it.

The simulation missed it because its oracle counts a fragment that any device has *ever* stored.

| Option | Consequence |
|---|---|
| Revert the early commit | The p99 of the wait for fragments returns from 10 to 22 ms. |
| Answer after the coordinator has checked the report of the receipts | One more round trip for most cold PUTs. |
| The gateway checks the late receipts against its Map, and stores a void one again | No call. It fixes `TestFinishReplacesFragmentLostDuringCommit`. |
| **That, and the coordinator refuses a gateway whose Map predates a loss on the list** | One comparison of revisions. Reads already had that rule for voters. |

**Wrong guess:** that the third option suffices. `TestColdPutThroughStaleGatewayReplacesLostFragment` then failed, because only the coordinator
knew of the loss. A loss of which neither has heard at the commit counts as one after the write, as it always has.

## What held

| Change | Invariant | Attempts that failed to break it |
|---|---|---|
| Early commit | A refusal has no effect, and a chosen blob survives two losses. | A failure of `Finish` is an unknown outcome and abandons nothing. A ring change during the commit makes `Finish` plan for the new list. |
| Late receipts | A change without a survey has 12 receipts of the current generation. | An overwrite inherits the awaited write. An expired report, a takeover and a loss all lead to the survey. |
| Hints | A page shows every write answered before it began. | Handovers, splits, merges, eviction and replaced requests keep or refuse the hint. A page now reads blocks before it confirms its ballot, which is safe because blocks carry stamps. |
| Omitted records | A replica omits only a key without a record above its checkpoint. | A queued floor, a full key list, a restart and an Install all stop omissions. An omission never makes a key absent. |
| No pre-vote | Safety never depended on it. | A voter refuses an equal ballot, so an empty disk cannot win one twice. |
| Merge without a scan | The promises show nothing that this replica has not settled. | Another coordinator's record or checkpoint raises the highest version, and a handoff's floor fails read rule 1. |
| Cheaper moves | Only the node's verification is evidence. | The daemon's scan of one primary can only add garbage copies. The reused statuses come from the same ballot. |
| Repeated writes | No write applies twice or late. | An abandoned attempt is an unknown outcome, so the retry needs a higher ballot and always proposes. |
| Devices that stop and start | No task mixes two incarnations. | Sessions, plans, drains and recoveries hold or compare the incarnation. Old repair progress is merged as at a start of the node. |
| Reused requests and batches | Memory is reused only after every reply. | An error or a late reply leaves it to the garbage collector. |

One limit remains, found by reading and not reproduced. Without the pre-vote, a new first primary learns the former coordinator only from its own promise.
Suppose a false suspicion moves a joint partition to a departing device after the verification, and that primary misses the prepare. Its listing
session then asks no handover of that device, and pages lack the writes of a few hundred milliseconds until the Feeders resend them.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `TestFewLargePiecesDelayNoRequest` | Deleted with the earlier limit | Weaker. It is restored, and passes. |
| `TestLargeTransfersDoNotDelayQuietTenant` | Slow pieces had no latency bound, then 4 service times, and after failures 8 | 8 is close to the 10 without any limit, and 1 of 481 runs reached 7. The bound is 4 again, for the median of three runs. The other cases keep their single run. All passed 685 times. |
| `TestFullQueueRefusesWithoutWaiting`, `TestOnlyRefusalsOfIndebtedTenantAreDelayed` | Immediate refusals begin after 1 s instead of 100 ms; graded delays | They follow intended behavior, and are as exact. |
| `TestRetriesDoNotRepeatTheWorkOfMove`, `TestMoveCopiesFragmentsFromHandoffs` | The daemons get a byte limit | As strict for the daemon's requests, which they count. `TestRequestCountsOfSmallMove` covers the default. |
| `TestCoordinatorWithHungReadsYields` | The write must succeed within 1.5 s, where it had to fail | Stricter. |
| `TestOrdinaryWritesLeaveHalfOfWALWhileSegmentsLag` | The check follows each write | As strict. |
| `TestChurnKeepsSpaceBounded`, the store's contract, iterators, `TestPowerLossOnExt4`, allocations, wrong answers of `bench`, the deployment test | More checks | Stricter. |
| Pacer, liveness, governor, throttle, `TestStorageErrorsHaveCodes` | New constants, policies and codes | As exact. An offline device's code is still a refusal, and a failed round still an unknown outcome. |
| Operator simulation and chaos | `swap_disks` is new, half of the reconfigurations are live, and a stop marks only open disks | Wider. Seeds draw other procedures, and every earlier one remains. |
| `scripts/test-units`, `scripts/test-release`, mutation rows, test fixtures | They follow renamed files, fields and source text | As strict. |

`object.page_with_removal` needs 17 versions of one key and a delete of an early one, which 1 or 2 of the 256 default seeds reached. Every fourth seed now
performs that sequence once, under the same faults, and 55 seeds reach it. The other seeds draw what they drew before.

Seed 2007 of `TestOperator`, one of 600 further seeds, failed with an unfinished expiry. The test was wrong: its workload undeleted a key of `restore_trash`,
whose bucket has no lifecycle rule any more. The workload no longer selects those keys afterwards. The check is unchanged, and the seed passes.

## Redundant mechanisms

None was found. `deadcode` lists only the functions that test oracles and tools use. The pre-vote, the merge's status round, the Feeder's poll and the
daemon's copy pass each still serve a case that their shortcut excludes.
