# A failed hint let a much later write skip its listing wait

**Found by** a model tester, on real processes, in 2 of 2 runs.

**Symptom.** A node was cut off during PUTs that got 503. 65 s after the fault, with health `ok`, its first PUT to such a bucket got 200, and the next listing showed the old size.

**Cause.** The hint of a failed PUT found no coordinator of its shard, which marked the Feeder's stream as failed. Only a reply cleared that mark, and a stream without changes sends no request.
The next write therefore did not wait for the shard.

**Fix.** A stream loses the mark when it becomes inactive. It keeps its failure count, and so its backoff.

**Cost.** If the shard is still unavailable, the next write waits up to 5 s for it. Its change then keeps the stream active, so later writes do not wait.

**Test.** `TestWriteWaitsForShardLongAfterFailedHint`. On real processes, 2 of 39 buckets had a stale listing before the fix, and none with it.
