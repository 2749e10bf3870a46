# Background work waits until it can share its calls

## Problem

A checkpoint with its survey cost 20 calls in a hot partition and 39 in a cold one, every 30 s, for one write as for a hundred. Each of
the 3 or 12 holders of a replaced blob then read its record, and read it from a quorum again to empty the trash. On 14 local nodes at
20 ops/s each, an operation made 8.0 calls, and 9.8 while the trash was being emptied. About 4.7 of them served the request.

## Options

| Option | Result |
|---|---|
| Batch the rounds of many partitions per peer | Not built. On 240 nodes a node coordinates 273 partitions of a policy and has 239 peers, so a hot batch would hold about 2. Each partition would still cost its four disk writes on every primary, and the transport already joins concurrent messages. |
| Join the seal, the comparison and the mark in one round | Not built. It halves a checkpoint, but a mark that precedes the repair can be adopted after a rollback, so each attempt needs a version of its own and a new model. |
| Skip the survey of writes whose receipts show every copy | Built. |
| Defer the checkpoint until 128 changes or 20 intervals | Built. It is possible only because the survey no longer depends on it. |
| Let retired and trashed blobs accumulate, and empty the trash by partition | Built. Permits are shared in the same proportion. |
| Empty the trash on one replica's word | Rejected: weaker evidence for the only step that frees bytes. |
| Poll a listing shard for its commit every 5 s, not 0.4 s | Rejected. The polls were 0.07 calls per operation at 20 ops/s, and they bound how long a shard's crash hides acknowledged writes. |

## Results

Background calls for each overwrite, counted in the simulation on one partition with default settings and evenly spaced writes. The rates
are those of a partition when 14 nodes with 1,024 partitions serve 20, 480 and 2,000 ops/s each. Each cell is before and after.

| Writes/s | Policy | Checkpoint rounds | Survey inventories | Record reads until the trash | Record reads to empty it |
|---|---|---|---|---|---|
| 0.027 | hot | 14.0, 1.26 | 3.0, 0 | 5.95, 0.39 | 8.86, 0.12 |
| 0.027 | cold | 22.0, 1.98 | 12.0, 0 | 16.9, 1.57 | 59.5, 0.83 |
| 0.64 | hot | 0.74, 0.10 | 0.16, 0 | 0.29, 0.04 | 0.39, 0.02 |
| 0.64 | cold | 1.18, 0.18 | 0.66, 0 | 0.79, 0.16 | 2.60, 0.16 |
| 2.7 | hot | 0.18, 0.10 | 0.04, 0 | 0.07, 0.03 | 0.10, 0.01 |
| 2.7 | cold | 0.26, 0.14 | 0.15, 0 | 0.19, 0.10 | 0.64, 0.06 |

The first column is the gain of the deferral, the second that of the receipts, the last that of the trash, and the third that of the receipts
and the garbage together. With 30% cold objects and 0.195 writes per operation, these calls fall from 11 to 0.5 for each operation at
20 ops/s, from 0.55 to 0.05 at 480, and from 0.13 to 0.04 at 2,000.

On real processes at 20 ops/s with Zipf keys, counted over the second 10 minutes, checkpoints fell from 0.083 to 0.013 for each operation,
inventories from 0.48 to 0.17, and all methods that requests do not use from 2.4 to 1.1 calls. The machine was overloaded during the
second run, so many puts were hedged and needed their survey. That run predates the rule for a missed record below, and its build
had other changes, so its CPU time is no comparison. No real run at the higher rates finished.

**The target of 10% is missed at 20 ops/s for each node.** A node makes about 12 calls per second whatever its load: 5 announcements of
its log position, heartbeats and polls. Those alone are 11% of the calls there, and their periods bound the detection of failures and old disks.
With 24 disks at 20 ops/s each they are 0.5%.

The log still has one entry for each copy and step. It is the record of the evidence, and shares the commit of the removal.

## What keeps the evidence as strong

- A confirmed write hides the earlier change of its key in the index. So it is confirmed only if that change was, or a checkpoint covers it.
- A device may lose its disk after its receipt. The survey of the whole partition then covers every record that was chosen before
  it read that key, but not a later write that carries the old receipt to a coordinator with an old catalog. The catalog lease would only
  have made that unlikely. The survey reads a quorum, which contains a primary, and a checkpoint seals all primaries. So a primary refuses
  the seal if it knows of the loss, or has served a scan from a later revision. The daemon then surveys every change.
- With incomplete objects in the partition, or an unreachable holder, every change is surveyed as before.

The checkpoint rounds and the evidence for removals are unchanged.

## Wrong guesses

- Deferring in the daemon alone gains nothing: every other primary asked for a checkpoint after 30 s. They now wait too, except for the
  changes from before a device event.
- A record on a quorum seemed enough to defer. But only a checkpoint copies it to the primary that missed it, so a rebuild from
  that primary would have lost 10 minutes in place of 30 s. Such a partition takes its regular checkpoint.

## Costs

A takeover or recovery compares up to 128 changes in each partition that was written in the last 10 minutes, and a device event makes all
of those take a checkpoint before the health is `ok`. Garbage reaches the trash up to 10 minutes later, and leaves it up to an hour after
its three days. A benchmark below saturation must run for more than 10 minutes to include this work.
