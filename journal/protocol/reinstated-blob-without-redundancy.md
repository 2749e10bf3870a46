# A reinstated write replaced a redundant object with a single copy

**Found.** By a model's reading of the code, and reproduced in a Go test. A write failed on its coordinator alone, and two holders of its blob lost their copies.
When the coordinator returned, the write was reinstated with one copy. Until repair ran, the loss of one node would have lost the key.

**Cause.** Reinstatement required only a readable blob. Repair covers chosen records, so nothing had replaced the lost copies.

**Fix.** The coordinator adds copies until the blob meets the write rule, and only then proposes the record.

**Cost.** The recovery, takeover or checkpoint that finds the write waits for those copies. While too few devices accept them, the partition takes no checkpoint,
and a read that sees the record gets 503.

**Test.** `TestReinstatedBlobMeetsTheWriteRule`.

**Two related suspicions did not reproduce.**

- A recovery or takeover skips a write whose blob holders are silent. The write is still reinstated once they answer: `TestForgottenWriteOutlastsAFailureOfItsBlobHolders`.
- A revocation can return between the last check and the proposal. That proposal keeps the write's catalog revision, so it is decided like any other unchosen one,
  and does not change what a client has read since: `TestRevocationDuringTheProposalOfAReinstatementKeepsWhatWasRead`.
