# What a repair costs the clients

**Target.** A dead node's copies are back in half the time of the third release, at 1.5 times the healthy p99.

**Method.** 14 or 15 nodes with 4 processors each share one quiet guest of 32 vCPUs. They hold 1.5 million [seeded](../../docs/seeding.md) objects in 256 partitions,
30% of them cold, and all in the page cache. The mix runs at 6,000 operations per second with `--distribution hotspot` and writes of 4 KiB. One node is killed and removed.

## The causes

The copies were back after 5 s, but the p99 stayed at 25 to 38 ms until the last move ended after 9 to 11 s. In that second half a node served only the inventories and scans
of the verifications. The governor counted reads and puts of copies, but no inventories, so it ran them on the one processor that also served the clients.

A profile without clients has no dominant part: inventories take 19% of the nodes' CPU time, scans of records 10%, reads of copies 4%, and commits 3%.
It also showed 8% for the rebuild of the record filter. A new primary looked up each staged record, under the replica's mutex, and every absent one made the store scan 16 others.

## Options

Single runs on 14 nodes. The figures are the p99 of each second without the first, in which the generator connects. Healthy is 14 to 15 ms.

| Inventories count as repair | Pace of the steps | p99 while copying, ms | While only verifying | Last move, s |
|---|---|---|---|---|
| No | 1 | 15 to 51; 19 to 35 | 24 to 36; 27 to 38 | 11; 9 |
| Yes | 1 | 17 to 38 | 28, falling to 6 | 9 |
| Yes, while the host delayed the vCPUs by 70 s | 1 | 41 to 49 | 45, falling to 20 | 12 |
| Yes | 0.4 | 8 to 18 | 7 to 17 | 14 |
| Yes | 2.5 | 68 to 268 | 40, falling to 12 | 7 |

The governor's change helps the verification, and only the pace helps the copying. Both were kept: the factor of the clients' rate rose from 2.5 to 6 for moves, and from 1 to 3 for scans,
which do the same work with one job. The guaranteed shares and the pace of large transfers are unchanged. A staged page is now compared in one scan; its own gain was not measured.

## Result

Three alternating runs on 15 nodes. After the moves, a second node is killed with `repair-after=1s`, so that scans copy to handoffs. Times come from polls of 1 to 3 s.

| | `dfc1a44e` | After |
|---|---|---|
| Healthy p99, ms | 15.2; 14.5; 14.4 | 15.4; 15.2; 14.7 |
| Moves: p99, ms | 42.5; 33.8; 31.5 | 18.3; 17.0; 19.2 |
| Their worst second | 56; 49; 40 | 31; 23; 34 |
| Copies after 5 or 6 s, of 620,000 | All | 561,000; 596,000; 583,000 |
| Last move, s | 11; 9; 10 | 10; 9; 9 |
| CPU time of 13 nodes meanwhile, s | 168; 135; 139 | 170; 153; 157 |
| Scans: worst second, ms | 49; 39; 38 | 31; 28; 22 |
| Their duration, s | 4; 4; 4 | 7; 7; 7 |

The p99 is 1.1 to 1.3 times the healthy one, where it was 2.2 to 2.8. Part of that is the end of batching, which costs about 10% more CPU time.
The time is **missed**: the moves are no faster, and the third release cannot be seeded for a comparison. Scans under this load take almost twice as long.
On a machine with a load average above 100, the p99 still rose 8 times. Indexes beyond the page cache were not measured.

## Not done

| Option | Reason |
|---|---|
| Feedback from the clients' latency | Not built. It needs a healthy baseline, which hours of repair, a dead node or a change of the workload make stale. It could only choose between the guaranteed share of 0.4 steps and the present 0.55, at 1,200 requests per second, or go faster. |
| Pace the catch-up after an outage (`c5570fad`) | Still unmeasured. It does not run for a dead node. |
| A lower `move-limit` | Reasoned only. 4,096 moves are 17 for each of 240 nodes, as in the second [rehearsal](../measurements/full-nodes-rehearsal.md). A job works on only as many as its pace has steps, so the limit does not set the load. A freed slot goes to the lowest margin. |

**Wrong guess.** On full nodes, a background job that added 1 to 2 disk reads for each operation looked like the sweep after a start. The profiles show no sweep. They show the `garbage` job,
which looks up each overwritten blob 5 to 10 minutes later, and inventories. That work follows the writes, so pacing would only defer it.
