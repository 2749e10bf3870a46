# A write built on the coordinator's silently older record

**Found.** By a model's reading of the code. It takes a fault outside the fault model, and was shown only in the simulation: with the coordinator's
checkpointed record replaced by an older one, the next write discarded the later one on every replica.

**Cause.** The coordinator applied a command to its local record without a vote.

**Fix.** If that record is absent or precedes the checkpoint, it reads the key from a quorum. It proposes again a later record that its own checkpoint
covers, and ignores every other difference. A quorum of the coordinator and only handoffs shows nothing, and a record after the checkpoint is not checked.

**Cost.** Most writes take one more round trip, and an index lookup on each voter of the quorum. Two runs of `hot-mix` on an overloaded machine could
not resolve that: 306 and 256 µs of CPU time per operation, against 263 and 273 before.

**Rejected.** Always taking the quorum's view. It also proposes again records that differ for harmless reasons.

**Test.** `TestWriteOutvotesSilentlyOlderRecordOfCoordinator`.
