# A bucket counted twice towards the breakers' limits

**Found.** A model tester purged about 1,530 of 8,000 objects under a limit of 10%, in two ways: while the partitions of a dead node were
moving away, and after restoring a backup that predated the removal of a node.

**Cause.** One node counts each bucket, and the controllers added up the reports of all nodes. A dead or removed node could not withdraw its
report when another took over.

**Fix.** From cluster version 3 the controllers keep the latest count of each bucket. The sums of version 2 are dropped when their node reports
again, is down or is on no list. A node does not report a bucket that it has not yet counted.

**Cost.** One entry for each bucket that is not empty, in the controllers' snapshots and digests.

**Test.** `TestBucketCountsOnceTowardsTheLimit`.
