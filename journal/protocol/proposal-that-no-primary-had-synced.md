# A proposal that no primary had synced took effect late

**Found by** a model's reading of the code.

**Symptom.** In a simulated cluster, a failed PUT took effect after a revocation and a read that all primaries had answered.

**Cause.** Such a read settled nothing, because the coordinator's disk was assumed to show each proposal. But a crash can leave one on a handoff alone, and a hung disk can keep one queued.

**Fix.** That read now needs a settlement after the last unclean start of a primary. A replica refuses the probe of a key whose queued write is from an earlier catalog revision.

**Cost.** After a crash, the first read of each partition of that primary can wait for a takeover and one sync.

**Tests.** `TestProposalThatOnlyHandoffHolds` and `TestProposalInQueueOfHungDisk`.
