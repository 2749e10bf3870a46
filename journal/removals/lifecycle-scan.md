# A lifecycle scan follows its rules, and spreads a day's expiry

## The problem

A scan cost 20 µs for each stored object even if its prefix matched nothing, and PutBucketTagging restarted it. S3's rules make a day's objects due at one midnight, and the
next pass removed them as fast as it could.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How to skip keys | One scan runs across the gaps between prefixes, and its pages shrink to 16 records after one has ended in a gap. | A request for each prefix: 300 buckets have about 30 records each in a partition, and a request costs as much as 10. |
| What starts a pass at once | A change of the lifecycle document. | Any revision of the bucket. A purge keeps that, because its report holds for one revision. |
| How long a pass takes | In proportion to its removals that have been due for under a day, up to 90% of a day at 20,000 for each device. | A fixed pace for each partition, which would delay a bucket of ten objects by a day. |
| New rules during a long pass | A second planner, which never waits. | Ending the waits: one tenant's edit would undo the spread for all. |

The waits count towards the interval. The first design assumed that a backlog never waits, so that a mistaken rule reaches its breaker as early as before.
[That was wrong twice](../testing/batched-removals.md), so the waits now end before midnight, and overdue versions get a pass of the second planner.

The scan used to empty the trash of the whole bucket. Outside the current prefixes, `cleanup` now does that.

## What it gains

Counted in the simulation, not timed: rules that match 3 of 1,106 keys read 2 pages instead of 5, of which the second has 16 records at most, and an unrelated change reads none.
The p99 of clients during a spread expiry has not been measured.
