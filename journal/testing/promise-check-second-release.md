# Promise check of the second release

A model that wrote none of the store repeated the [earlier check](promise-check.md) at `b9dbde0`. The new subjects were the write-ahead log, the
verdicts of the commands, the early commit of cold PUTs, listing hints, omitted records, shorter elections and reused request memory.

## Setup

Two clusters had the same faults at the same time, for 16 minutes. Each had 18 virtual machines with 2 cores in 4 zones, with 2 devices on one
filesystem, and an 8-core client. Three further machines ran the controllers of both.

| Cluster | Partitions | Settings |
|---|---|---|
| First | 2,048 | The defaults, but `purge-grace=2s` |
| Second | 256 | `checkpoint-interval`, `trash-retention` and `purge-grace` 2 s, `tombstone-retention` 3 s, `repair-after` 5 s, `orphan-age` 60 s; `removal_delay_ms=500`; a breaker allowance; `cache_bytes` of 256 KiB, so that probes omit records |

Each fault had its own history of `test/audit`, with 32 workers. All but two also revoked keys and enabled versioning. Beside it, `bench` offered 2,500 operations/s,
40% of them PUTs, to 30,000 keys of 16 bytes to 1 MiB, half of them cold. After each fault it read and listed every key. Another 8,000 objects were never rewritten.

A verdict is only tested if repair has no time to make it true afterwards. So one victim ran the command itself and killed its processes on success,
and the other victims did so as soon as its port refused connections.

## Histories

Each row adds both clusters, and has the longer listing time, which includes a GET of every key. `bench` listed its keys exactly within 13 s.

| Fault | Operations | Acknowledged writes | 503s | Listings exact after (s) |
|---|---|---|---|---|
| 4 power losses of everything in 28 s, one of them 2 s after the start | 22,592 | 7,467 | 0 | 5.3 |
| No daemons, one node dead and one paused; a power loss; a start without daemons | 12,104 | 4,118 | 0 | 4.8 |
| Half of the daemons paused, a node joins, and a power loss with 1,994 and 188 partitions left to move | 10,618 | 3,605 | 0 | 11.7 |
| The filesystems of all nodes and one controller filled; a power loss; a start while full | 17,569 | 3,666 | 3,058 | 2.1 |
| 6 nodes and a controller cut off for 13 s; then 4 and another controller, one way | 10,514 | 3,923 | 250 | 2.3 |
| A reweight every 2 s for 30 s, with random pauses and kills of nodes and pauses of daemons | 24,046 | 8,937 | 0 | 2.8 |
| 2 controllers killed for 15 s; then all erased, and a backup restored that predates the 18th node | 61,580 | 23,713 | 0 | 2.3 |
| 2 nodes crash and restart; a zone of 5 killed at the first success of `can-stop` | 20,006 | 6,798 | 0 | 3.3 |
| 2 and 3 nodes of two zones killed, a set to which `can-stop` let no further of 8 candidates be added | 12,180 | 4,314 | 0 | 3.9 |
| Half of the daemons paused; both disks of 2 running nodes emptied; 2 other nodes destroyed at `ok` | 40,788 | 14,934 | 0 | 2.2 |
| Those 2 removed; the daemons resume after 50 s, during the moves | 14,366 | 5,247 | 0 | 1.8 |
| At once: a disk added and one retired, a node's credentials and a controller's data replaced, a bucket purged and restored | 84,241 | 31,890 | 0 | 3.9 |
| Restart of one zone, with clients that poll `/-/ready` | 35,757 | 14,003 | 0 | 3.0 |
| 6,000 more connections to 2 gateways | 10,946 | 3,876 | 63 | 1.3 |
| A node drained, and destroyed with 2 others at "safe to switch off" | 111,152 | 39,910 | 0 | 5.1 |
| Total | 488,459 | 176,401 | 3,371 | |

## Promises

All held.

| Promise | Evidence |
|---|---|
| P1: an acknowledged write survives power loss and the loss of two nodes | The final GETs of all 30 histories, repeated after five nodes of each cluster were gone. `verify` then found none of 116,409 objects lost, unavailable or corrupt. |
| P1: 3 replicas, or 8 data and 2 parity fragments, on distinct nodes | `locate` of 649 acknowledged PUTs after a power loss, with no daemon since before they were written. Of the 325 cold ones, 289 had a fragment on a handoff; 2 had 11 fragments and the others 12. |
| P2 | Every history was linearizable. `bench` had no wrong answer in 2,556,972. |
| P3 | `verify` as above, after more than 135,000 trashed copies on each of two sampled nodes. All 8,000 sampled log entries had an epoch. Among them, 192 requests were refused for a stale epoch and 372 for a moving partition. |
| P4 | Of 13,505 malformed writes, none succeeded or became visible. |
| P5 | The table. Without faults, `bench --strict-list` found no stale listing in 11,267 operations. |
| P6; a refused write has no effect | 60,957 `SlowDown` to the overloading `bench`, whose keys were verified afterwards. No history has a 500 or a visible refused write. 6,130 overloading requests reached their timeout of 5 s. |
| A request follows a change that has returned | 477 revocations with 15,844 refused probes and no success; 619 versioning changes with no unversioned PUT. |
| Without controllers, GET and PUT continue and removals stop | No client error. The removal counters of all 36 nodes stood still for 10 s. Those of the 26 nodes whose logs were collected rose afterwards. |
| `status`: `ok` means full redundancy | It came 21 s after the four disks were emptied, and two more nodes could be lost at that moment. After two later `ok`, `verify` found every copy of the 8,000 objects on its primary. None of 466 samples said `ok` while a node with partitions refused connections. |
| `can-stop`: the objects stay readable and writable | No 503 in either history. All 8,000 objects were read, and hot and cold PUTs succeeded, while the nodes were down. |
| `node progress`: safe to switch off, or to detach | The last row of the table. The retired disk was erased at once, and no copy was missing at the next `ok`. |
| `device stop` returns once the disk can be unmounted; `device start` formats only with `allow-empty` | For 8 disks, the node had no open or mapped file on it, and a start without that file failed. The disks were directories, so nothing was unmounted. |
| A node starts and serves reads on a full filesystem | All 36 were ready within 20 s, and the 8,000 objects were read without an error. This had failed in three earlier checks. The filler did not take the space that the devices released, so 13 to 93 MB were free by then. |
| A restore keeps newer changes; the trash restores a purge | 18 nodes and the newer buckets were in the catalog. 3,129 versions were restored and read. |
| A restart behind a load balancer causes no client error | None in 35,757 operations. |
| A lost quorum is `critical`, and a rebuild ends it | Five more nodes were erased. After the rebuild no partition was unreadable, and the health stayed `critical` for the lost objects. The runbook's last steps were not run. |

## Can the checks fail?

| Control | Result |
|---|---|
| A third cluster of 5 nodes ran a build whose write-ahead log has neither direct I/O nor a sync, through the first 4 power losses | `bench` reported 83 wrong answers: lost, revived, stale and wrong ranges. The audit of that cluster had not finished after 150 s, and was ended. |
| The five erased nodes | The audit failed P1 for 52 and 59 keys of one history, and `bench` reported 414 and 484 lost objects. |
| Locally: the count of copies with three nodes killed; the removal counters with a quorum; the `status` monitor with a closed port for one node | Each reported its violation. |

## Simulation and fuzzing

`TestSimulation` ran 1,014,000 new seeds. Machine i of 34 took consecutive seeds from 900,000,000 + 100,000 i, and each process reported its own count.
A seed cost about 0.3 core-seconds, not the documented 0.2. The previous long runs were 182,000 seeds at `9748df8` with no failure, and 1,000,000 at `19e5352` with one.

| Seeds | Failure | Cause |
|---|---|---|
| 901017537, 902010040, 902620929 | A tombstone or surplus record was never removed. | [The Feeder's timer lost a stream](bugs-found.md#a-change-stayed-in-the-listing-feed-and-its-partition-took-no-checkpoint). Each passes with only that fix. A fix can also just change the schedule, so a print statement in the old code confirmed that each loses a stream. |
| 900007811, 900011391 and 900013115, of 20,000 of `TestOperator` | The health stayed `attention`, for `time_lag`. | The finding was right, and the simulated operator ignored its advice. Each passes with only that change of the test. |

Each of the 15 fuzz targets ran for 5 minutes on 2 cores, with 39 million inputs in all and no failure. The two of the storage engine reached only 49,000 and 120,000.
The binaries of all but the listing and object packages were built at `04b5a17`, and their own packages did not change until `b9dbde0`.

## Other findings

**One `SlowDown` after space is freed.** In a local rehearsal, two PUTs got "too many devices are full" 18 s after the disks were freed, with the health `ok`.
A node remembers a full device until a probe says otherwise, and sends that probe only with the write that it refuses. A retry succeeds.

**A controller exits on a full filesystem**, with a clear error. It voted again once space was freed and it was started.

**A drain under load is slow with the default settings.** The drain of a node with about 1 GB took 92 s in the first cluster, and 13 s in the second.
Its moves had ended after about 40 s. The rest was not investigated.

## Not checked

- The changes after `b9dbde0`, among them the shared confirmation of a listing shard's ballot.
- A disk that loses a direct write before its sync: the machines' power loss kept those. Clock faults and slow disks.
- Whether probes did omit records, or a PUT was cut off between its early commit and its answer. No metric counts either.
- Misrouted internal requests, lifecycle rules, Object Lock, quotas, policies, reads by version, HTTPS and objects above 12 MiB.
- The runbooks that move a node, replace the certificate authority and upgrade, and the packaged units.
