# An interrupted failback could not be repeated

**Found by** a model tester.

**Symptom.** A resumed node appended old events at the fenced site. Each repetition then advised the reverse failback. Without an interruption, the replica kept that backlog for good.

**Cause.** The command took any backlog for undelivered changes, and a primary accepts no message.

**Fix.** The repetition runs an adoption, which is idempotent. A replica compares its remaining events with the primary's listing and metadata, and drops those whose effect is there.

**Rejected.** Dropping a replica's queue unseen: it also holds the differences that an operator has accepted.

**Cost.** That repetition takes a whole backfill, during which the new primary takes writes.

**Test.** `TestFailbackCommand`, `TestReplicaDropsOnlyEventsThatItsPrimaryHas`.
