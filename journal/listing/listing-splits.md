# Splits copy first and freeze last

## Problem

A PUT waits for its shard, so a shard that is frozen while half of its 262,144 entries are copied
would stall the bucket's writes for 128 batches. Splitting at the median also triples the index
writes: on average each entry is written, copied and erased once.

## Choice

- The copy runs while the shard serves. Only the last changes and the header write are frozen. The
  list of changes is in memory, so a crash abandons the target instead of resuming the copy.
- The split point follows the latest writes. With ascending names only the writes that arrive during
  the split are copied. `TestAscendingNamesSplitWithFewCopies` limits the copies
  to a quarter of the bytes.
- Tombstones are not copied. The target accepts only updates that were read after one of its own
  replies, and so after its publication.
- Counts are in memory, and each session recounts its shard. A proposal is atomic per key, so a
  stored counter would drift at every failed batch.

## Wrong guess

Closing an abandoned target and erasing its range looked sufficient. In 1 of 360 simulated runs,
entries were left behind. A delayed copy can still commit during the erasure, so the header is now
erased first and the last commit is awaited. 1,200 runs then left none.

## Emptied shards

With [blocks](listing-blocks.md), the counts are stored in the directory, and a drop is two rounds. What remained was that shards never merged:
a bucket with 10,000 ascending PUT/s and an expiry rule gains 3,300 empty shards a day, and a listing from its start visits all of them.

Only an empty shard merges, because that copies nothing. It retires with two header writes, so that the next session can supersede an
unchosen second one. Its predecessor refuses all earlier observations, because the tombstones are gone.

A cached boundary can now be wrong, and a process forgets it when the shard reports a missing header. That also let a rebuild drop the
shards behind a lost root, instead of requiring restarts.

The seeded tests found four faults in the first versions:

| Fault | Fix |
|---|---|
| An unreachable shard split while the rebuild dropped the others. | The rebuild repeats until a pass finds none. |
| A delayed request created a dropped target again. | A drop leaves a tombstone, and a creation carries an observation. |
| A Feeder took the second error of a dropped shard for corruption, and answered its clients early. | A shard is corrupt only if its predecessor names it after the error. |
| A shard that a split created empty never merged. | Any published empty shard merges. |
