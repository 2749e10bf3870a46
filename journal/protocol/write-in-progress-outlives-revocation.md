# A write in progress could take effect after a revocation

The [barrier](settlement-barrier.md) has since fixed this.

**Found by** a model that compared the documents, and shown in the simulation. The promise that a revocation stops requests in progress had been weakened, and is restored.

**Symptom.** A coordinator stores a proposal, but its accepts are lost. A restricting change returns, and two other voters fail before anyone reads the partition. The next read completes the write.

**Why no rule of the survivors can fix it.** Take voters A to E. A quorum confirms the access of a write, and its coordinator A stores the proposal. Its accepts to B and C are lost.

1. D and E store it too. A gateway probes A, D and E, and returns the new object to a client.
2. The accepts to D and E are lost too. The same probe reaches A, and its gateway dies.

In both, A crashes before any reply arrives, the revocation returns, and D and E are destroyed. A, B and C have the same disks and have received the same messages.
In run 1, linearizability and the survival of two lost nodes demand the new object, and exclude a permanent 503. So run 2 returns it too.
A [skipped key](../../docs/unchosen-proposals.md#skipped-keys) whose blob returns first is the same pair, with 503 for the reads in between.

The proof assumes that a revocation returns without settling every partition. Otherwise one partition without a quorum would block all revocations.
In run 2 no client has read the older object since the proposal, so its answers equal those of a write that was chosen before the revocation and lost its reply.

**A failed attempt.** `selectDropPolicy` returned `dropAwaitsSilent` for every proposal that predates a restricting change. Run 2 then answered 503 in both
forms, and so did run 1: an acknowledged write was unreadable with two nodes down. A proposal that one voter lacked also blocked its key with one node down.
The wait must end when the silent voters are marked out, or run 1 is lost. So it only delays the completion in run 2, and was not merged.

**Tests.** `TestRestrictingChangeStopsWriteInProgress` and `TestSkippedFailedWriteIsNotCompletedOnceItsBlobIsReadable` are run 2, with expected failures.
`TestAcknowledgedWriteOutlastsRestrictingChangeAndTwoFailures` and `TestSkippedWriteIsReadableAsSoonAsItsBlobIs` have the chosen write.
