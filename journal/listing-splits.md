# Splits copy first and freeze last

## Problem

A PUT waits for its shard, so a shard that is frozen while half of its 262,144 entries are copied
would stall the bucket's writes for 128 batches. Splitting at the median also triples the index
writes: on average each entry is written, copied and erased once.

## Choice

- The copy runs while the shard serves. Only the last changes and the header write are frozen. The
  list of changes is in memory, so a crash abandons the target instead of resuming the copy.
- The split point follows the latest writes. With ascending names only the writes that arrive during
  the split are copied. `TestAscendingNamesSplitWithFewCopies` requires at most 1.25 index writes
  per object.
- Tombstones are not copied. The target accepts only updates that were read after one of its own
  replies, and so after its publication.
- Counts are in memory, and each session recounts its shard. A proposal is atomic per key, so a
  stored counter would drift at every failed batch.

## Wrong guess

Closing an abandoned target and erasing its range looked sufficient. In 1 of 360 simulated runs,
entries were left behind. A delayed copy can still commit during the erasure, so the header is now
erased first and the last commit is awaited. 1,200 runs then left none.
