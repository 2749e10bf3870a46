# An undecided key blocked the listing feed of other keys

**Found by** a model, by reading. It was shown and checked only in the simulation.

**Symptom.** While one key waited for silent voters, listings omitted an acknowledged write to another key of its partition, although a quorum ran.

**Cause.** A new coordinator's Feeder reads the unfed keys in batches. The undecided key failed its whole batch on every attempt.

**Fix.** The Feeder reads with `WithUndecided`, feeds the other keys, and reads the undecided ones again. A page that needs such a hinted record still fails.

**Test.** `TestUndecidedKeyDoesNotBlockFeedOfItsPartition`.
