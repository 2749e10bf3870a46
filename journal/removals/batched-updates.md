# Removals share their rounds

## The problem

`benchmarks/run.sh expiry` showed 2,725 µs of CPU for each expired object until its space was free. The expiry and the emptying of the trash each took two
confirmations and two proposals for every version, and only the permit was shared. A key with 2,000 noncurrent versions wrote 380 KiB for each, because
every version rewrote the record twice.

## Options

| Option | Result |
|---|---|
| **One request with many ordinary updates**, which `applyUpdates` evaluates one by one and proposes together | Chosen. A single write is a batch of one key, so the path exists once. Each version keeps its write ID, its result, its event and its checks. |
| One command that removes many versions | Not built. It would decode the record once, but needs a result for each version within 1 KiB, and a second form of every check, event and test oracle. |
| Skip the intent of a batch | Rejected: a removal on a minority could take effect a week after its permit. |
| Retry a failed batch as a batch | Rejected: one undecided key would fail 255 others on every attempt. Only the first attempt is shared. |
| Wait for the locks of all keys | Rejected: one busy key would delay the batch, which would hold the other locks meanwhile. A busy key joins its own queue. |
| Group DeleteObjects by node instead of by partition | Not built. With 65,536 partitions, 1,000 random keys seldom share one, so DeleteObjects gains only in small rings and for versions of one key. |

## What it gains

32 cores, 14 nodes on tmpfs, 200,000 objects of 64 bytes, 30% cold, three alternating runs against the parent. CPU of all processes in µs per object:

| Stage | Before | After |
|---|---|---|
| Expiry | 1,123; 1,083; 1,071 | 402; 387; 407 |
| Emptying the trash | 860; 847; 741 | 287; 321; 298 |
| Trashing and freeing the blobs | 806; 795; 770 | 774; 767; 775 |
| Total | 2,789; 2,725; 2,582 | 1,463; 1,475; 1,480 |

200 expiries and their emptying take 2 requests and 4 rounds of accepts, instead of 400 and 800. 600 versions of one key take 36 requests, and send 4.6 KB each to the other
voters. On disk, the 2,000 versions of one key now write 31 KiB each, and those of different keys 19 KiB, background writes included (one run).

Three smaller changes are in the same commit, and were not timed by themselves. A confirmation that compares no record names one key instead of all.
An intent of a confirmed record counts as confirmed, so no survey follows a removal. A batch sends no hints to the listing index.

## What stands in the way of 500 µs

[Stored evidence](stored-evidence.md) cuts the third stage: one run with 100,000 objects on 4 shared cores gave 396, 246 and 153 µs, or 795 in total.
The first two stay at 640 to 700 µs, and their profile is flat: accepts 9%, the coordinator 12%, commits 8%,
flushes and compactions 12%, the comparison with a quorum 6%, the listing index 5%, checkpoints 4%, and the rest system calls, allocation and scheduling.
Each stage still stores two versions of the record, a predecessor and two entries of the change index on 3.6 replicas. The next step would be an intent
that does not rewrite the record, such as one stored list of keys and versions for each batch, which every read would then have to consult.

## Failures

- The first version authorized all writes of a batch in one loop without a deadline. With a slow authorizer, DeleteObjects then took hours of simulated time.
- Below cluster version 6, 32 partitions each sent 32 single updates at once, where the gateway had admitted 32. Such batches now hold one key.
- Two mutants survived their first tests. Without the key's lock, a batch still read the queued proposal of the earlier write, so the test now stops that write before its
  confirmation. Without the bound on retries, the write ID still prevented a second application, so another test requires the unknown outcome.
- The existing simulations seldom have two removals that are due together, so they passed without exercising a batch. `TestSimulationWithBatches` requires them.
