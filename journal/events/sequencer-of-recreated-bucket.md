# Sequencers decreased in a recreated bucket

A model tester found it on real processes. A receiver that follows the documented rule dropped the new bucket's events as outdated.

**Cause.** A sequencer is a version of the key's partition, and the new bucket hashes the key to another one.

**Fix.** A bucket that is created at cluster version 5 has `FF` and its ID before each sequencer. IDs ascend. The mark belongs to the bucket, because a switch
at the activation would let a node with an older catalog send a lower sequencer, and would change those of repeated events.

**Cost.** The sequencers of new buckets are 18 characters longer.

**Tests.** `TestSequencersOfLaterBucketAreGreater`.
