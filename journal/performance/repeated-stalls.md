# A node that stalled repeatedly was no longer suspected

## Problem

On 14 machines, writes failed while a host took most of one machine's CPU time. `benchmarks/run.sh stalling-node` imitates that with signals: one node is dead,
and three others in turn run for a seventh of the time. Although no client used their gateways, PUTs had a p99 above 1 s, and some were [overtaken](../gateway/overtaken-writes-wait.md) and refused.

**Wrong guess:** that the delay between contending primaries caused it. Under similar stalls the simulation's slowest PUT took 312 ms. It has the same elections, but a fixed suspicion delay.

**Cause.** A ping that waits out a stall counted as a round trip. The delay is three round trips plus a base, and a sample was capped at that delay, so stalls raised it to 0.4, 1.3 and 2 s.
Prompt peers get no pings, so the same samples also made up the mean of all peers, which is a floor for each.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Cap the delay at 400 ms | A peer behind a slower link would always be suspected |
| Ignore a ping that was answered after a suspicion | The delay could not follow an overload, which [needs it](../gateway/overload-recovery.md) |
| Repeat a ping that took over 100 ms, and let it count as 100 ms unless the repetition is slow too | Chosen. It still counts in full for the mean, unless the previous slow ping went to the same peer |

## Result

Each row is one pair of clusters side by side on a shared machine, with 150,000 operations each. The builds differ only in this change. No answer was wrong.

| Machine | No-op p99, ms | p99 of all operations, ms: before; after | Errors: before; after |
|---|---|---|---|
| Some idle cores | 3 | 737; 17 | 5; 0 |
| | 4 | 328; 26 | 1; 0 |
| | 7 | 524; 74 | 1; 0 |
| Busy | 32 to 36 | 721; 352 | 4; 0 |
| Each cluster on 3 shared cores | 41 to 48 | 758; 655 | 5; 2 |
| Saturated: a p50 of 100 ms before the first fault | 132 to 198 | 7,111; 7,406 | 57; 88 |

In the first two rows the slowest PUT fell from 5.0 and 3.2 s to 0.4 and 0.6 s. **The change does not help a saturated cluster, and one pair cannot show whether it harms it.**
A shorter case with one stalling node, which began after the removal, showed no difference in three pairs: 84, 16 and 15 ms against 89, 20 and 15.

## The other errors of these runs

| Error | Cause | Change |
|---|---|---|
| A cold PUT failed just after its gateway resumed from a pause of 17 s | Its peers had closed all connections. Rounds wait 2 s for unreachable devices, but blob transfers did not | A transfer that no other device can complete is repeated, unless the connection is refused or the device is down |
| Overtaken writes | No further overwrite came within 3 s | The wait is 8 s. By calculation, a key with one write per second then refuses 0.03% of them instead of 5%. A quiet key gets its 503 later |

**What remains.** A stalled gateway still delays its own writes. If a quiet key is written once meanwhile, the delayed write gets 503.
The listing index refused writes only in the saturated row.

**Tests.** `TestSuspicionDelayFollowsSlowPeersButNotRepeatedStalls`, `TestTransfersWaitForRedials` and `TestOvertakenPutWaitsForLateOverwrite`.
