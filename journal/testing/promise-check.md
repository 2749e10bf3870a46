# Independent check of the promises

A model that wrote none of the store listed the promises of the README and `docs/`, wrote [`test/audit`](../../docs/audit.md),
and ran it while machines failed. It tested commit `e13bdb0`, except for the rows that name `86e7118`.

## Setup

Four clusters ran side by side, each on 16 virtual machines with 2 cores, plus 2 spares and an 8-core client. Each had
4 zones, 2 devices a node on one filesystem, 1,024 partitions, and every daemon role. The settings were `checkpoint-interval=3s`
(10 s with 16,384 partitions), 5 s for `trash-retention` and `purge-grace`, and 10 s for `tombstone-retention`, `orphan-age`,
`repair-after` and `lifecycle-day`. `ringstore bench` added 1,500 operations/s, and 10 PUT/s under a lifecycle rule.
The network was tunnelled and the CPUs were often saturated, so the times are not benchmarks.

## Histories

Each row is one run. The clients stayed on their endpoints, also on those of dead and partitioned machines. The keys of
each short history were read again after all faults of its cluster. The listing time includes a GET of every key.

| Fault | Operations | Acknowledged writes | 503s | Listings agree after (s) |
|---|---|---|---|---|
| Power loss of 2 machines, for 22 s | 11,689 | 4,429 | 0 | 2.7 |
| Power loss of all | 5,827 | 1,899 | 0 | 5.9 |
| 2 machines destroyed under load (**failed P5**; see below) | 10,765 | 4,204 | 0 | 122.5 |
| The same on another cluster, with the corrected client | 10,206 | 3,904 | 0 | 6.5 |
| Power loss of all during a rebalance; half start 30 s late, 2 of them with empty disks | 5,118 | 1,138 | 46 | 28.7 |
| Partition of 6 from 10, for 27 s | 5,309 | 2,007 | 242 | 3.2 |
| One-way partition of the same, for 30 s | 4,715 | 1,751 | 254 | 3.2 |
| 2 of 3 controllers killed, for 35 s | 23,450 | 9,313 | 0 | 1.8 |
| One machine's disk at 20 IOPS and 2 MiB/s | 12,958 | 5,095 | 0 | 2.4 |
| Full disks on 6 machines, one with a controller | 8,197 | 3,064 | 285 | 2.5 |
| All disks full, then a power loss and a start while full | 6,175 | 951 | 542 | 3.2 |
| Clocks: four nodes at ±2 years and ±10 minutes, the leading controller at +2 years | 17,656 | 6,906 | 0 | 1.5 |
| The same with the leading controller at -2 years | 16,675 | 6,469 | 0 | 1.5 |
| Overload: 12,000 more connections to 2 gateways | 4,366 | 1,719 | 15 | 3.9 |
| Rolling restart of every process, over HTTPS | 54,838 | 21,422 | 0 | 6.9 |
| 5 long histories that span the rows above and the runbooks | 352,609 | 143,641 | 428 | 6.5 |
| `86e7118`, 16,384 partitions: power loss of all | 5,474 | 1,742 | 0 | 8.8 |
| `86e7118`: power loss during a rebalance, as above | 5,136 | 1,196 | 43 | 16.5 |
| `86e7118`: long history | 23,229 | 8,992 | 35 | 2.5 |
| Total | 584,392 | 229,842 | 1,890 |  |

**The failed row was an error of the client.** Its final GETs chose endpoints at random, and waited 30 s for each destroyed
machine, so its first listing came after 122 s. That listing had no difference. The client now avoids an endpoint that it
cannot connect to. The limit of 60 s and the mix of requests did not change.

## Promises

| Promise | Record | Result |
|---|---|---|
| P1: an acknowledged PUT survives power loss and the loss of two nodes | Final GETs of every key; `ringstore verify` after the faults and after the load | Held. No object was lost or corrupt, and none degraded at the end. Where two destroyed nodes were not replaced, 15,978 of 28,175 objects had a copy on a handoff. |
| P2: no older version, revived object or mixed bytes; conditional writes are serialized | Porcupine and SHA-256, for both policies and multipart uploads; 3.4 million operations that `bench` checked | Held. |
| P3: removals need the current epoch and evidence | About 100,000 removal actions a node in the first 6 minutes; `verify`; samples of `removals log` | Held. The log shows garbage, orphans, surplus copies, tombstones, expiry and purge. The samples had 1,149 refusals of surplus copies where two nodes stayed destroyed, and the controller refused permits for a stale epoch. |
| P4: malformed requests are refused | 17 kinds, 3% of the operations | Held. None succeeded or became visible. |
| P5: listings converge within 60 s | Keys and ETags against the final GETs | Held, in at most 28.7 s, apart from the client's error. |
| P6: overload gives 503; a refused write never takes effect | The 503s above; 78,801 `SlowDown` and 183 `ServiceUnavailable` to the overloading `bench` | Held. There was no 500 and no visible refused write. |
| Without a controller quorum, GET and PUT continue and removals stop | No client error; each node's removal counter | Held. All 16 counters stood still for 28 s, and then rose. |
| A rolling restart causes no client error | Clients that poll `/-/ready` each second | Held. |
| One wrong clock does not move cluster time | `status` every 2 s | Held. Gateways that were 2 years off answered 403 `RequestTimeTooSkewed` 16 times. |
| The trash restores a purge; a restore of the controllers keeps newer changes | 1,000 of 1,000 objects read back; a tenant and ring changes newer than the backup | Held. |

Not checked here: misrouted internal requests, paused daemons, versioning, Object Lock, quotas and policies, objects above
12 MiB, and an upgrade between versions. Copies were counted after repair had run, not at the instant of the acknowledgement.

## Listings under a saturating load

A second model measured P5 on 5 nodes and a client, each an 8-core AMD EPYC virtual machine, with 256 partitions and default
settings. 1,024 connections wrote sequential 16-byte objects into one bucket for 70 s in a closed loop, which kept the nodes' CPUs 47% to 77% busy.
One node was paused from 30 to 40 s. Two others were killed, from 45 to 55 s and from 60 to 70 s. The time runs from the last
restart to the end of the first full listing that had every acknowledged key and no other, apart from writes with an unknown outcome.

| Build, one run each | Objects | Time (s) |
|---|---|---|
| `c70811b` | 712,090 | **107** |
| The same, with profiling | 764,458 | **131** |
| `5735f96`, in which a ballot inherits the merge, and ListChanges skips index keys | 854,225 | **65** |
| Also checkpoints from 256 changes instead of 32,768, and 12 at a time instead of 4 | 887,933 | 34 |
| Also shard commits of 16 batches of 256 keys instead of 4 of 1,024 | 905,942 | 9 |

The last three ran at the same time on different machines. No acknowledged key stayed missing. In the first two, only 1% to 2% of the keys were
missing, but they waited behind up to 1.1 million republished changes, because few partitions had a checkpoint before the faults.
`fc90259` has all three changes, with 8 batches instead of 16.

## Deployment and runbooks

A script of `deployment.md` took 16 machines from the release archive to a tenant in 4 to 6 s, five times. The Debian package
installed, and its node joined and served as the user `ringstore`. The machines had no running systemd, so only the units'
command lines were run. Every runbook worked, all but the lost quorum under load. For that one, five nodes lost their disks:
221 partitions were rebuilt, `verify` named 2,292 lost objects, and the health was `ok` once they were deleted.

| Problem | Change |
|---|---|
| `verify` named only 100 lost objects. | `verify --limit` |
| The health stayed `critical` after a lost quorum, and after the lost keys were deleted, because of open uploads. | The runbook has the last step. |
| A restore sets cluster time back to the backup's, which no page said. | The runbook has `time step`. |
| `status` and `device add` advised `--allow-empty`, which covers every disk and does not fit a unit. | They name the file `allow-empty`. |
| The machines had no `sudo`. | `runuser` |
| A node does not start on a filesystem that another program has filled. | Partly fixed: the space of a released ballast was not counted for 100 ms, so the incarnation was refused. A runbook names the remaining cases. |
| A leading controller with a clock 2 years ahead keeps leading, and refuses every new connection. | GET and PUT continued. It now transfers leadership; tested on a local cluster with skewed probe and TLS clocks, not on the machines. `status` names it. |
| `status` shows a replaced controller as voting for up to 2 s. | It now probes the voters. |
| `verify` lists removed nodes as silent. `bench verify` waited 31 s for a destroyed endpoint. | `verify` omits a removed node that has left the partition, unless the blob is unreadable. `bench` abandons a dial once its probe fails. |

## Bugs

[bugs-found.md](bugs-found.md) has both. The 28.7 s above passed, but one partition caused 18 s of it: all ten of its voters
were still recovering after nearly all others had finished. The logs did not show why. The guess was that its primaries preempted
each other. A simulation without records recovered in 0.5 s, which seemed to refute that. With 20 changed keys and two
empty disks a recovery is long enough to be preempted: 12 of 20 seeds took over 10 s, and at least 3 had not finished after
5 minutes. With the fix, all 20 pass.

## Repetition at `19e5352`

The same recorder and checker ran on three new clusters of 16 machines. The author of the register ran the scripts this time. Only the drain's reading of contents changed afterwards.

Faults: power loss of two nodes and of all, two machines destroyed, a symmetric and a one-way partition, no controller quorum, a slow disk, six full disks, overload, and clocks ahead.
No check failed in 305,650 recorded operations with 121,100 acknowledged writes. Listings were exact within 7.0 s, and 5.3 s after the full power loss. Without a controller quorum,
the removal counters of all 16 nodes stood still and no request failed. Under the partitions and the overload, some requests took up to 29 s.

Not repeated: the runbooks, clocks behind, power loss with full disks, and power loss during a move.

## Repetition at `baf7f7b`, with new workloads

Another model that wrote none of the store repeated the check after the work on speed and scale.

### Method

`test/audit` gained objects below 256 bytes and at powers of two, repeated reads of large objects that are being overwritten, and probes of every
gateway after a key revocation or a versioning change. Each check fails on a constructed history, and six also fail against a faulty mock server.
Beside it ran `bench` (a Zipf mix, and ranges of 8 popular objects of up to 3 MiB), a lifecycle rule, a purge, and a bucket that was filled and
emptied. On the machines that bucket had 300,000 keys, above the split threshold. No metric shows splits, so one local run
used a threshold of 512. Coverage counters of such a run showed splits and merges.

The retentions were 1 or 2 s for the trash and 2 or 3 s for tombstones. The 2-core virtual machines formed two clusters of 16, with 2,048 partitions.
The four local runs had 14 nodes on 8 cores and tmpfs. The listing time includes a GET of every key.

| Fault on the machines | Operations | Acknowledged writes | 503s | Listings agree after (s) |
|---|---|---|---|---|
| Power loss of 2, both with a controller | 13,118 | 5,095 | 0 | 1.7 |
| Power loss of all | 6,635 | 2,206 | 0 | 5.6 |
| The same with 2,138 partitions left to move; half start 17 s late, 2 of them with empty disks | 13,718 | 4,940 | 25 | 6.9 |
| All disks full, then a power loss and a start while full (**the start failed**; see below) | 20,819 | 6,413 | 823 | 6.2 |
| 4 nodes killed 3 times each | 7,077 | 2,618 | 4 | 1.3 |
| Power loss of all, and 2 destroyed before any repair | 14,102 | 5,406 | 0 | 6.0 |
| 2 isolated | 11,319 | 4,466 | 25 | 2.3 |
| 2 cut off from the controllers' machines | 8,061 | 3,130 | 2 | 2.1 |
| Partition of 6 from 10 | 3,989 | 1,490 | 72 | 2.6 |
| One-way partition | 4,891 | 1,841 | 99 | 12.0 |
| One disk at 20 IOPS | 8,686 | 3,385 | 0 | 1.4 |
| 6 full disks | 8,575 | 3,088 | 305 | 1.8 |
| 5 clocks at ±2 years or ±10 minutes, one with a controller | 12,596 | 4,850 | 9 | 1.2 |
| 12,000 more connections to 2 gateways | 10,125 | 3,845 | 65 | 1.7 |
| 2 of 3 controllers killed | 10,795 | 4,101 | 0 | 1.7 |
| 2 destroyed under load | 8,408 | 3,213 | 0 | 6.3 |
| 2 histories that span all of these | 97,746 | 35,815 | 1,059 | 7.3 |
| Total | 260,660 | 95,902 | 2,488 | |

The local runs recorded 447,595 operations with 169,344 acknowledged writes, and their listings agreed within 5.6 s. Their faults were kills and pauses of 2 to 5 nodes,
a kill of all processes, paused daemons, an old and an empty disk at once, no controller quorum, overload, and the replacement of the certificate authority.

| Promise | Evidence | Result |
|---|---|---|
| P1 | Final GETs, repeated after all faults; `verify` found no lost, degraded or corrupt object in any cluster | Held |
| P2 | Every history was linearizable; `bench` had no wrong answer; the local gateways counted thousands of read cache hits | Held |
| P3 | `verify`, after about 200,000 removal actions a node in one cluster. In the sampled log, each removal had an epoch, and expiry and purge touched only their own buckets | Held |
| P4 | 18,986 malformed writes refused, and none visible | Held |
| P5 | The table; `bench --strict-list` for 2 s before the faults; exact listings of the 300,000 keys, and of the 100 that were kept | Held |
| P6 | 214,344 `SlowDown` to the overloading `bench` on the machines; no 500; no refused write was visible | Held |
| A request follows a change that has returned | 473 revocations with 13,585 refused probes and no success; 823 versioning changes with no unversioned PUT | Held |
| Without a controller quorum, GET and PUT continue and removals stop | No client error; the 14 counters that were collected stood still for 14 s, and then rose | Held |
| Rolling restarts and a new authority cause no client error | 96,592 operations during 3 restarts of every process, locally | Held |
| A node starts and serves reads on a full filesystem | 15 of 16 nodes started only once space was freed, and 7 of 16 in a repetition | **Failed** |

The whole-stack simulation passed 192,000 new seeds, from 810,000,000, on 17 further machines.

Not checked: misrouted internal requests, Object Lock, quotas, policies, reads by version, objects above 12 MiB, and the other runbooks.

### Bugs

**A recovery could livelock.** At `a90c01d`, after repeated kills of four nodes, one partition answered 503 for 45 s although every node was back, and a listing
stayed stale until then. No check failed, because the limit is 60 s; an outlier of 16 s in the listing times led to it. Goroutine dumps showed a circular wait. A read found an unchosen
proposal from before a key revocation, and retried a recovering voter for 10 s under the key's lock. That voter's recovery needed the lock. The earlier audits
revoked no keys. With `8c017e5` and the same seed, six series of kills converged within 6.2 s. Before it, three of six took 10 s or more.

**A start on a full filesystem waited for space, and logged nothing.** A compaction that was due began while Pebble opened the index. It waited for space,
and `pebble.Open` waited for it. A single idle node that was killed on a full disk did start.

**A revocation with an unknown outcome cannot be repeated.** If it was committed, `key revoke` then fails, and never gives its confirmation.

### Errors of the audit

| Error | Correction |
|---|---|
| The auditor repeated such a revocation forever, so on the machines it checked none after the first two faults of one cluster, and stopped early in the other. | It continues with the next key. |
| With a tombstone retention of 2 s, deleted blobs count as orphans. They tripped the tenant's breaker, and a rolling restart then waited for the health `ok`. | The breakers' minimums were raised, so that removals continue. |
| The first rolling restart had 67 refused connections. `ringstore dev` sets `shutdown_delay` to 200 ms, and the clients poll once a second. | The nodes get 2 s. The default is 5 s. |

## Repetitions at `8f7bdd9` and `9748df8`

Each followed a fix of the start on a full filesystem. Each had the same 16 faults on new machines, three local runs, new seeds, and the corrected auditor.

| | `8f7bdd9` | `9748df8` |
|---|---|---|
| Operations on the machines; acknowledged writes | 268,740; 96,467 | 268,263; 96,377 |
| The same, locally | 299,811; 112,082 | 334,826; 125,130 |
| Failed checks; wrong answers to `bench`; lost, degraded or corrupt objects | 0 | 0 |
| Malformed writes refused | 15,089 | 15,590 |
| Longest listing time on the machines; locally (s) | 9.1; 4.8 | 12.6; 4.5 |
| `SlowDown` to the overloading `bench` on the machines | 236,430 | 243,497 |
| Revocations; refused probes; versioning changes | 619; 18,288; 718 | 602; 17,841; 729 |
| Operations without an error while the authority was replaced | 85,383 | 92,246 |
| Simulation seeds passed; first seed | 212,000; 820,000,000 | 182,000; 830,000,000 |
| Nodes that **failed to start** on a full filesystem, of the 16 whose logs were collected | 14 | 3 |

P1 to P6 held in both, and removals again stopped without a controller quorum.

**The start on a full filesystem is still not reliable.** At `8f7bdd9` the index opened, but nodes exited with `store incarnation: device is full`, in a repetition
also with 130 KiB to 2 MiB of headroom. A stale sample made the estimate of free space negative. At `9748df8` three still exited with that message; their headroom was
not measured, and the cause is unknown. One device of the earlier repetition had only 4 KiB left before the power loss, although 128 KiB are meant for the start.
The other 13 nodes started, but none was ready after 19 s, and only 18 GETs succeeded in that time. Once space was freed and the three were started again, every key was read and listed within 5.7 s.

The one-way partition took 12.0, 1.7 and 12.6 s to converge in the three runs. That was not investigated.
