# One budget for all background work

## The problem

Every job had its own formula, and none looked at what the clients suffered.

| Work | Formula | Failure |
|---|---|---|
| Scans and moves | Concurrent steps fell with the node's request rate | At 240 nodes a third of the cores idled while repair took 40 times its limit. On 4 shared cores the same formula raised the p99 30 times. |
| Collection, expiry, purge | 128 MiB/s of nominal bytes | Saturated PUTs fell to 17% to 27%. A mass expiry raised the p99 23 times. |
| Sweeps, surplus copies, transitions | A pause in proportion to the step and the request rate | |

All of them paced the sender, so a slow node received its full share of inventories and puts.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The unit of work | CPU time, estimated from counts. It is deterministic, and only the floors depend on its accuracy | **Wall time of a step** (reasoned): it includes the deferral at other nodes, which would raise the local debt, defer more requests, and so lengthen further steps. **CPU time of a thread** (reasoned): it needs a locked thread, and misses the committer. |
| The signal | Idle cores, and the delay relative to a baseline | **A fixed delay target** (reasoned): at full size healthy requests wait 1.7 s for each second of CPU time, so repair would stay at its floor beside idle cores. **Delay alone:** under overload the admission queue holds it constant. |
| The floor | A share of the CPU time that the process uses | A share of `GOMAXPROCS`: 14 nodes on 4 cores would claim more than the machine. |
| The class of a request | Three bits of the method ID. Each class has its own handler queues, and the frame is unchanged | The caller's role: the repair of changed keys comes from a daemon too, and recovery scans come from nodes. |
| An overloaded receiver | Defers a request by up to 500 ms | A refusal: a survey takes it for a silent device. |
| Disk time | Each device keeps its scheduler. The disk delay limits only steps that read indexes | One limit for both (calculated): the scheduler lets repair raise a hard disk's latency, which would hold a rebuild at about 7 MB/s in place of 39. |

[An earlier entry](client-latency.md) rejected feedback because its baseline goes stale. The baseline is now measured again at least once a minute, for one second.

## Results

[docs/background-work.md](../../docs/background-work.md#measurements) has the figures against the fifth release. The candidate of `collection-backlog` and `mass-expiry` also
had batched removals, so they are not the budget's gain alone. Those two ran at the same time on separate cores of one guest, whose host delayed it by 20 to 125 s in each run.

Single runs on 4 cores of a busy machine, with 300,000 objects and 1,200 operations per second:

| | Without the budget | With it |
|---|---|---|
| `dense-repair`: last move; p99 against healthy | 7 s; 30 times (fifth release) | 24 and 25 s; 3.1 and 5.0 times |
| `mass-expiry`, batched: objects expired; p99 | 86,000; 15 times (with the defect below, which removed all pacing) | 8,200; 0.65 times, which is noise |

Where the clients leave nothing, repair is therefore slower than before. On 32 cores it ended at the idle target, with 21% to 26% idle, after a rise of about 3 s.

`mass-expiry` **missed** its target of 1.5 times: the expiry also ran up to 20% idle, and the median latency rose by half. The updates of an expiry have no class, so a node
at its floor probably learns a baseline that includes the expiry of other nodes. Work without urgency now leaves 45% idle.
That change was not timed by itself. With it, one run on 4 busy cores at 600 operations per second had 1.9 times the p99 and expired 17,600 objects, against 31 times and 45,300 in the fifth release.

| On 4 cores of a busy machine | Fifth release | With the budget |
|---|---|---|
| `dead-node` with 10,000 keys, three runs: last move, s | 6.1; 5.9; 5.3 | 6.0; 5.7; 6.0 |
| Its operations per core, against the healthy ones | 0.85; 0.69; 0.56 | 0.55; 0.72; 0.56 |
| `rebuild-partition` on emulated hard disks, one run: MB/s; p99, ms | 39; 177 | 34; 291 |

The healthy throughput of these `dead-node` runs varied by a factor of two, so they show no difference. [Further runs](../testing/background-budget.md) showed no worse p99 on the hard disks.

## Failures and wrong guesses

- **Cancelling a debt by adding credit.** A step that cost more than 10 s of the rate admitted itself and every waiting step. An expiry ran at 0.4 cores against a limit of 0.008.
  The model had missed it, because its checks bounded starvation and not excess. The latest charges are now dropped instead, and a job pays in parts of 10 ms.
- **One account for steps and requests.** The debt of one large step deferred every request of other nodes by the full 500 ms. Requests now have their own.
- **A baseline from before the end of an overload.** In the model, repair then took 2.2 cores in place of 1.4 for up to a minute. A fall by half now causes a probe within 10 s.
- **The floors of idle classes** were part of the limit, so repair ran at 1.4 times its floor on a saturated machine.

## Not done

- No signal covers a saturated network. Only the memory of the transfers bounds it, as before.
- A step is not preempted. A plan of 4,096 blobs is a burst of about 200 ms of CPU time.
- Imports, replication to a second site, compaction and the verification of an index take no budget.
