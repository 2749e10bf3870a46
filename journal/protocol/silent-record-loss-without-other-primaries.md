# Open: a silently lost record is replaced while the other primaries are absent

**Found by** a model's reading, as the limit of [the refutation from stored records](refutation-from-stored-records.md). It was not seen on real processes.
The coordinator's disk must lose a checkpointed record without an error or a failed checksum, which is outside the fault model, while all other primaries are slow or down.
A create-only write then replaces the object.

**Attempt.** A write whose key may be outdated first needed the answer of another primary if all of those were unreachable. The test below then kept the object.
But that holds for every first write of a key, so a hot partition refused them with two nodes down. 15 other tests of the register failed, and the change was dropped.

**Why no rule can do both.** Let the primaries B and C be down. In one history the key has never existed. In the other it was checkpointed, the handoffs
have dropped their copies, and A has lost its record. A, D and E hold the same records and markers in both, so they must give the same answer.
Surviving two nodes requires success in the first history. Only more redundancy, such as handoffs that keep every record, could separate the two.

**Test.** `TestCreationAfterSilentRecordLossWithoutOtherPrimaries`, which is expected to fail.
