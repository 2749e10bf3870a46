# An independent test of batched removals, stored evidence and spread expiry

## Found

Both defects crossed the spread of a day's expiry with the breakers. Each had been tested alone.

| Defect | In the simulation | Fix | Test |
|---|---|---|---|
| A spread pass crossed midnight, which begins a new daily limit of at least twice the previous day's expiry. | 1,000 objects were due under a daily limit of 700. After 512, the rest was deferred, and no breaker tripped. | The waits end before midnight. So that they still have a whole day, the next pass begins just after it. | `TestSpreadExpiryGetsOneDailyLimit`, `TestSpreadExpiryBeginsAtTheNextMidnight` |
| Overdue versions caused no wait, but shared the waits of the scheduled ones in their pass. They have only an hourly limit, which 100% in 21 hours stays below. A mistaken tag, or a rule that precedes a restart, leads there. | With 1,000 versions of each kind and an hourly limit of 900, the breaker tripped only after 1,664. | A waiting pass that finds one has the planner of new rules expire all overdue versions of that bucket. | `TestSpreadExpiryDelaysNoOverdueVersion` |

Ending the waits at the first overdue version was rejected: one lifted legal hold would release a device's whole day at once. A daily extra scan
for overdue versions would cost half as much again, although most days have none. With the chosen fix, a device notices a sparse backlog only when its pass reaches the first version.

## Tried without a find

- On real processes, once with half of them at b96b50ed and once after an upgrade to cluster version 6: a DeleteObjects of 750 entries with legal holds, failing conditions and
  450 entries for two keys, and then prefix rules over 413 or 414 due versions. The remaining versions, the events and the log entries were exact. Blobs that b96b50ed had trashed were freed.
- A purge or an expiry whose node was cut off, paused or killed, followed by a cancellation, a pause and a restore. Nothing was removed afterwards.
- `misrouted-purge` on 12 nodes, with a limit of 500: the breakers stopped after 480 to 498 objects, and those of b96b50ed after 432 to 500. `chaos` passed on 12 nodes.

## Read, not run

- Stored evidence frees garbage while its partition has no quorum, which the second read used to prevent. Only blobs whose retention has ended are affected, and a rebuild order stops it.
- The budget can slow a purge below the hourly limit of a large tenant on few busy nodes. It then trips nothing, like any purge below that rate.

## Changed tests

`ExecuteRemoval`, which checks no permit on the node, had left the restricted names of `test/architecture`. It is now allowed only in tests.
`TestFailbackKeepsExpiredVersionThatTheFormerPrimaryHasRetagged` had been relaxed twice for one race, and now covers both orders. The other changes are as strict as before.
