# A revoked key's PUT replaced a version after the revocation

**Found by** a model tester.

**Symptom.** A PUT got 503 because its coordinator was cut off. The key was revoked, versioning was enabled, and reads returned the old object. When the node returned, the PUT replaced that object.

**Cause.** The coordinator looked for a quorum without the proposal only if its own catalog had the change and it suspected no voter. Neither holds just after a reconnection.

**Fix.** With enough voters down, an unchosen proposal looks like an acknowledged write, so the evidence must be stored while a quorum without it answers.
A client's read that lacks a primary now has the partition settled after each restricting change: a quorum stores the ranges of obsolete versions.
No coordinator completes such a proposal while a voter that could supply its predecessor may return. Without a read, the coordinator asks the voters whenever it lacks a catalog lease
or any tenant has changed, and a new ballot also asks suspected ones.

| Rejected | Reason |
|---|---|
| An intent for each write | It doubles the syncs of every PUT. |
| 503 for every undecidable proposal that predates a change | A change of a bucket and one dead node would block acknowledged writes. |
| 503 if the proposer remembers that its round failed | A restart forgets that, and a change under load with one voter down would block keys. |

**Cost.** After a restricting change or a restart, the first read of a partition without one of its primaries can wait for a takeover and one sync.
A key with an obsolete proposal answers 503 while its holders and the silent voters together form a quorum.

**The predecessor.** The proposal replaces the chosen record on its holders, which therefore [retain that record](crashed-write-lost-its-predecessor.md).

**Limits.** A listing settles nothing.

**Tests.** The `put` cases of `TestProposalFromBeforeChangeDoesNotAlterWhatWasReadAfterIt`, and `TestObsoleteProposalDoesNotBlockRecoveryOfLostDisk`.
`TestReadDoesNotReturnVersionThatDeleteBucketMissed` needs a write that is completed late, so it now also drops the requests that would disprove that write.
