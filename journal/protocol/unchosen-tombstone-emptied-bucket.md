# A node reads its uncertain tombstones before it rules out a bucket

**Problem.** DeleteBucket scans only the partitions in which no quorum reports the absence of live records. Two handoffs are usually empty. With a primary that
crashed while it proposed a delete, they are such a quorum, although reads return the object. `TestUnchosenTombstoneRulesOutNoBucket` reproduced that.

| Option | Result |
|---|---|
| Scan a partition if any voter reports a live record | Still wrong while both other primaries are silent |
| Scan a partition that has any tombstone above its checkpoint | Correct, but a bucket that was just emptied has all its tombstones scanned |
| The node reads from a quorum the tombstones that neither its checkpoint nor its watermarks show as chosen | Chosen. No message changes |

Only the chosen option was built. The uncertain tombstones are usually the last deletes of each partition, so a node makes one batched read for each such partition
in each of the two passes. A partition with over 64 of them, or that the node has not reached within 5 s, is reported and then scanned.
