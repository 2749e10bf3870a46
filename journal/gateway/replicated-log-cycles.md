# Replicated log buckets grew without clients

**Found by** the model that [fixed the plain case](replicated-bucket-logs-to-itself.md). The model that fixed this found the third cycle by reading.

**Cause.** Three cycles remained.

1. With `EventTime` keys, the line of the replica's read was written at the end of its day, and the replica read that object too.
2. If two buckets logged to each other, the check did not recognize the read, because it looked only at a bucket's own target.
3. If each site replicates its log bucket to the other, and the replicas log too, the message with the change of one log object caused the next.

**Fix.** The end of its key identifies a log object, whatever its bucket and prefix. The owner's read of one by version ID, and a message that changes only such keys,
wait for any other line of the bucket. That line also releases the batches of earlier days, so the timer for the end of a day is gone.

**Rejected.** Following the chain of targets: one site does not know the other's.

**Cost.** Those lines also wait in a replicated bucket that is part of no cycle, and a crash of an idle gateway loses them.

A replica refuses log objects like any other write. The lines count as lost, which the docs now say.

**Tests.** `TestPassiveLineWithEventTimeKeysCausesNoObject`, `TestGateway/logging-cycle`.
