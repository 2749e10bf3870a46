# Breakers that pass ordinary work, and time that cannot be skipped

## Problem

One script, on five real nodes with `cluster-breaker-minimum=100`, `lifecycle-day=2s`, `trash-retention=15s` and `purge-grace=30s`:

| Step | 20e8039 | Now |
|---|---|---|
| 25 objects a day for 10 days under a 3-day rule | The cluster's breaker trips | No trip |
| A wrong rule trips the breaker; 60 s pass; restore | 0 of 81 versions left in the trash | 78 of 78 restored |
| 45 s outage of the controllers, purge order, `time step` | Purged 18 s into the grace | Nothing at 18 s, purged at 36 s |

The breakers also counted only objects, so 10,000 masters of 5 GB never tripped one.

## Time

| Option | Verdict |
|---|---|
| Stamp with the larger of cluster time and the controllers' clocks | Exact while the clocks are right. With clocks 40 days behind, both are wrong and a step consumes everything. |
| A second, purely monotonic clock | Correct, but every stamp changes its meaning, `trash list` needs a conversion, and a freeze needs one such clock per tenant. |
| Restart all retention at each step | Ignores the slew, which takes 9% of a period. |
| One clock, and its skipped intervals in the catalog | Chosen. No stored stamp changes, and a tripped breaker is one more interval. |

The slew is recorded in pieces of 5 s, which costs one revision in 50 s while it lasts. Recording it before it is applied would be
exact, but would leave cluster time up to 5 s behind for 50 s after each election. The controllers extend `PurgeAfter`
themselves, so the three checks of a purge stayed as they were. A process adopts a cluster time only after the catalog that holds its gaps.

The simulation used a step to let days pass, and so stopped collecting orphans. It now uses a tick.

## Ordinary expiry

A steady N-day rule removes 1/N of a bucket at midnight: 3.3% for 30 days, against 2% an hour for the cluster.

| Option | Verdict |
|---|---|
| A window of 24 hours for everything | A mistake could take 48% of the cluster. |
| Pace expiry instead of tripping | A mistake runs to its end unattended. |
| Exempt versions written after their rule | A rule of 1 day in place of 100, set when the bucket is created, is never stopped. Needs a time for each rule. |
| Credit for recent writes, or weigh by age (Little's law) | A wrong 1-day rule right after a bulk load passes whole. |
| A daily limit for what fell due in the last two days, which also follows the previous week | Chosen. It needs no state outside the breaker. |

On its first day, a short steady rule cannot be told from a mistake. It trips once if it exceeds 10% of a tenant and the minimum.

**A mistake took both limits.** `misrouted-purge` at 240 nodes, on a machine with a load average of 700, expired 10,101 objects under a
limit of 10,000. The expiry took 137 s, about the pace at which the objects had been written. So cluster time had probably fallen behind
during the overload, and some objects fell due while the rule ran and counted as scheduled. That cause is inferred: the run kept no logs.

| Option | Verdict |
|---|---|
| All expiry of a rule that is under an hour old counts hourly | Trips every steady rule in a test with short days, and after each edit near midnight. |
| Any overdue expiry makes the whole hour's scheduled expiry count | Five overdue objects of one tenant would trip the cluster's breaker at midnight. |
| Scheduled expiry counts hourly up to the volume of the overdue one | Chosen. A rule that mostly finds a backlog gets one limit. One that mostly does not gets the daily limit and half of the hourly one. |

## Freeze

Only trashed versions freeze, because only they can be restored. Freezing blobs that clients replaced would fill the disks during
the same long weekend. Holding the trash only until the reset was rejected: `status` advises a reset, and the trash would be gone
seconds later. The trip is a catalog change, which is also what lets it survive a restore of the controllers.
