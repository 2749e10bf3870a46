# Replicas store what is chosen, fed and accepted, so that work after an outage omits it

**Problem.** An absent primary prevents checkpoints. [An earlier change](../performance/catch-up-cost.md) added two watermarks, but kept them in memory and
left the scans of the change index. A model tester wrote 350,000 objects without one primary and then killed the other nodes. 93 s after all were
ready again, a listing omitted 5 acknowledged PUTs and showed 6 deleted keys. The new coordinator had published all changes, oldest first. The Feeder had dropped the newest, and only a checkpoint fed them again.

## What grew with the N changes since the checkpoint

| Place | Before | After |
|---|---|---|
| Feed and re-proposals after a crash of all voters | N, because the watermarks were lost | Those since the last stored progress, about 64 |
| The same after 64 ballots | The oldest ballot's changes | The limit is 1,024 ballots |
| Scan of a takeover | N on each of 3 voters | The writes in flight, and those that the new coordinator has missed |
| Scan of a recovery or a move | N on each voter, and a local read for each | Only spans that neither a quorum nor all targets have accepted |
| Copies in the recovery of a current disk while a handoff is down | N | The writes in flight |
| Scan of a settlement | N, for each waiting GET | Two seeks for each ballot. The barrier's change shares it. |
| A returned primary takes over | GETs, listings and settlements waited for N serial copies | Settlements wait for none, and listings for those of the index. Four batches are copied at a time. |
| Reads and surveys during that copy | One re-proposal and feed for each missed record | A quorum read |
| Dropped changes | Waited for repair and a checkpoint, then 1,024 for each commit of the index | Start within a second, with up to 32,768 for each commit |
| Pruning the change index | A checkpoint that followed a timeout started again | Concurrent calls share a cursor |
| A pass of the daemon | All N of a partition before the next pass | 5 s and one page of each partition; none for a coordinator that still copies |
| Removal of a handoff's records | Each batch iterated from the start, over all removed records | Continues at the previous batch. 400,000 records took over 100 s before, and under 20 s after. |

These still follow N:

- The repair and the checkpoint copy what the primary has missed. The daemon inspects all N again after each change of a device's availability, and so does `can-stop` where over two devices would be absent. A pass waits up to a minute for one checkpoint.
- The refill of an emptied disk, and an Install, which follows the stored records. Both proceed page by page.
- A coordinator that has missed changes has its voters read those once in each ballot, until one catch-up finishes, and again after its restart.
- Each batch of reclaimed tombstones iterates from the start of the change index, over removed entries that no compaction has dropped. This was not measured.
- `FedThrough` is one watermark. An undecided key or a shard without a quorum holds it back, and a takeover then feeds all later changes.

## Trial

5 node processes, one partition, and 2 million PUTs of 64 bytes while its first primary is dead. The faults follow in the order of the rows. One client each
sends PUT, GET, LIST and PutBucketVersioning. Each column is one run on a shared 32-core machine, at load averages of about 30, 75 and 110.
The later builds also have the barrier, with which a GET needs no settlement.

| | `3f63cf64` | Stored watermarks and stages | Also accepted spans, and the filter of stage 2 |
|---|---|---|---|
| The coordinator is killed and restarted: ready after | 29 s | 40 s | 0.9 s |
| All four crash: ready after | 22 s | 29 s | 0.7 s |
| then the first GET; the first exact LIST | 12.6 s; none in 70 s | under 0.1 s; 7.4 s | under 0.1 s; 1.1 s |
| All crash, and start with the absent primary: ready after | 7 s | 12 s | 0.4 s |
| then the first GET; the first exact LIST | none in 70 s | 0.1 s; 10.5 s | 0.1 s; 11.3 s |
| The other two primaries are killed: slowest GET; slowest LIST | none succeeded in 70 s | 0.1 s; 5.3 s | 0.1 s; 3.2 s |
| They restart: ready after | over 400 s | 158 s | 0.6 s |
| Health is `ok` after | not reached | 236 s | 273 s |
| Highest memory of a node | 654 MiB | 460 MiB | 471 MiB |

In the last column no PUT or GET failed or took over 0.2 s. A bucket change took up to 3.3 s after a kill. One failed just after the crash of all, because too few nodes had stored its revision.
With 64 partitions, every listing was exact within 0.7 s, and health was `ok` after 62 s.

The tester's case is exact at its first listing. With the gate of the stored progress closed, which leaves only the prompt feed of dropped changes, it took 56 s.

## Options

| Option | Result |
|---|---|
| Store only the two watermarks | The middle column: it ends the wrong listings, but every scan stays. It was measured by accident, because the first build omitted the spans from the status. A test that counts the listed changes found that. |
| A checkpoint among the reachable primaries, without a floor | Not built. It adds rounds and a second kind of checkpoint. |
| Each voter tracks its accepted spans | Chosen. It needs no request, and is true on a disk image, because it is committed after what it names. |
| A primary that is behind hands the partition to another | Not built. It does not help when that primary is the only one left. It would save the 11 s of the first listing. |
| Stages in the merge | Chosen. A settlement before the end needs care: a read from another quorum could complete a proposal that it has made obsolete. |

**Wrong guesses.**

- Reading only from the merge's quorum during a catch-up was simple, but a PUT got 503 after 4 s when two members died. That quorum is now asked only about a proposal that is not known to be chosen.
- The 11 s of the first listing looked like the transfer of 2 million changes. The filter at the voters left it unchanged, and only shortened the repetition in the next ballot, from 8.0 s to 3.2 s.
  The rest is probably the copy of the index's own blocks, which was not profiled.

## Two leads

- **A failed election left a write unlisted.** Confirmed in simulation: 23 minutes. The voters had promised the ballot of a reachable primary that lacked the write and had
  not taken over, so all deferred their reports. A voter now defers only if its highest record is of the ballot that it has promised.
- **GETs waited for the long merge.** Confirmed by the first column. They waited for a settlement, and that for the copy of all missed records.
