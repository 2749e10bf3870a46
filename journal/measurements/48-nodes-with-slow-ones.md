# 48 nodes under load, of which three are slow

**Question.** Does the failure on [240 machines](240-full-nodes.md) recur? A model ran 48 nodes on one host, with 500,000 objects, 30% of them cold, in 1,024 partitions of each ring.

SIGSTOP and SIGCONT limited three nodes to 2% or 3% of a core. A watchdog, not a cgroup, would have killed a node above 512 MiB. `ringstore bench` sent 300 operations a second for 240 s to the other gateways,
and one connection used each slow node's gateway. Two other nodes were destroyed after 20 s and removed, and four got twice their weight. The host's 32 cores had a load of 100 to 290 from other work. Each row is one run.

| Build | Share | 503s of 72,000 | Slowest answer | Peak of a node | `ok` while the nodes were slow |
|---|---|---|---|---|---|
| Separate request queues | 3% | 13 | 35 s | 362 MiB | Not after 11 minutes, nor 3 minutes after the limit was lifted |
| The same | 3% | 16 | 28 s | 320 MiB | After 314 s |
| [Shared limits](../protocol/slow-node-collected-expired-requests.md) | 2% | 91 | 33 s | 332 MiB | No: 82 moves remained after 14 minutes. It was `ok` 80 s after the limit was lifted |
| The same | 3% | 31 | 29 s | 329 MiB | Not after 8 minutes, although all moves had ended, nor 3 minutes after the limit was lifted |
| Also shorter delays of repair | 3% | 59 | 42 s | 344 MiB | No: 2 moves and 63 unconfirmed partitions remained after 10 minutes. It was `ok` 38 s after the limit was lifted. The host's load reached 396 |

No process died, no answer was wrong, and the memory of the slow nodes levelled off below 320 MiB. In the first run all three logged that they offer their partitions to other primaries.
Their own gateways answered within 42 s, except that one request at 2% had no answer within 60 s. The written keys were read back after all runs but the first.

**A second cause** of the missing `ok` was [the delay between repairs](../repair/long-retry-delay-after-slow-holder.md).

**Open after these runs.** Only one run of five was `ok` while the nodes were slow, and it preceded both fixes. The host's load varied too much to show whether they slow a move. At 2% the moves almost stopped, and a few partitions with two slow voters and a destroyed one answered 503 at times. A slow node got about 200 requests a second
and 16 ms of processor time, most of which went into receiving, refusing and probes. The simulation models neither processor time nor the request queues, so two expected failures show only the consequences of late answers.

| Test | What it shows | What a fix needs |
|---|---|---|
| `TestMoveToSlowNodeFinishes` | A move waits for a new primary that answers late but is not marked down. Late inventories and copies alone did not stop it | The controllers would have to mark a slow node down |
| `TestSlowStepsOfPutEndWithinClientTimeout` | Each of four steps of a PUT has a timeout, but together they take over a minute | One deadline through all steps before the commit |

Neither fix was tried then. The first test now passes with [growing timeouts](../repair/retries-starved-slow-nodes.md). The second bug is [now fixed](../gateway/timeouts-of-steps-added-up.md). Whether the request without an answer had that cause is unknown. A process without processor time can keep no deadline.

**Failed attempt.** While a queue lagged, it started its newest request first, and a quarter as many scans, inventories and puts. On 14 nodes, 94 partitions moved in the last minute instead of 83,
which is within the spread of earlier runs. It was not tried on 48 nodes, and not kept.

## After the backoff of repair

A model rebuilt the script from the description above. Each row is one run, at a host load of 100 to 400, and the order of the rows is that of the changes.

| Build | Share | 503s of 72,000 | Slowest answer | Moves | `ok` while the nodes were slow |
|---|---|---|---|---|---|
| `51140320` | 2% | 67 | 19 s, and none within 60 s at a slow gateway | 35 remained after 8 minutes | No. 189 partitions were unconfirmed |
| With the [backoff](../repair/retries-starved-slow-nodes.md), and removals that wait too | 2% | 20 | 26 s | Ended after 393 s | Not after 11 minutes |
| With the backoff as it landed | 2% | 15 | 24 s | Ended after 229 s | Not after 8 minutes |
| Also the [lease](../removals/lease-expired-during-slow-evidence.md) and the [probes](../controller/stalled-prober-reported-broken-links.md) | 2% | 61 | 32 s, and 46 s at a slow gateway | 6 remained after 10 minutes | No. It was `ok` 34 s after the limit was lifted |
| The same | 3% | 0 | 11 s, and 19 s at a slow gateway | Ended after 96 s | After 108 s, and in all 9 later samples under load |

The second and third runs were stopped early, without a read-back or the results of the slow gateways. In the others no process died, no node exceeded 280 MiB, and the written keys were read back.
No run had a wrong answer. After the last two, `verify` found every object complete. One run each cannot show whether the last two fixes slowed the moves,
and `51140320` was not run at 3% with this script.

**Still open.** At 2% the cluster was never `ok`. These causes were seen, and no fix was tried:

- A slow first primary verifies its own moves, and keeps deposing their faster coordinators. `TestMoveOfSlowFirstPrimaryFinishes` is an expected failure.
- The reads that confirm surplus copies keep a slow node busy, and have the same priority as its moves. Its heartbeats are then late, and each mark as down needs new checkpoints.
- The controllers' background barrier was repeated again and again, and each time settled the partitions of the slow nodes.
