# A repeated cancellation or deletion was refused before the first was in force

**Found by** a model, by reading, and then a model tester on real processes. It was left over from [the repeated creation](repeated-change-was-not-in-force.md).

**Symptom.** With three of five nodes down, `purge cancel`, `purge order` or DeleteBucket timed out. The repetition answered "is already" or 404, which a caller takes for success, and no repetition of the commands ever succeeded.
The nodes without the change could still refuse the bucket's clients, accept their writes, or list the bucket.

**Cause.** Only a change that the controllers accepted waited for the nodes.

**Fix.** The leader waits for the earlier change before it answers its repetition: with success for a purge, and with the refusal for a deletion. Otherwise the answer is "not yet in force". A gateway asks the leader before it answers
a DeleteBucket with 404, if the requester once had a bucket of that name.

**Cost.** `purge cancel` without an order says so, and exits with 0. That 404 takes a scan of the catalog's buckets and one more call. While some quorum lacks the deletion, it is a 503.

**Test.** `TestRepeatedChangesThatQuorumMisses`, on real processes.
