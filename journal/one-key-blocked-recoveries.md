# One undecided key kept restarted voters from recovering

**Found.** By seed 1700008358 of the register's `TestSimulation`, which a model ran. With one primary down and the disk of another lost,
a third voter restarted, and the whole partition answered 503.

**Cause.** A recovery resolves every key that its targets may lack. One key had an obsolete proposal that [only the silent primary could decide](one-key-blocked-its-partition.md),
so the recovery activated no voter.

**Fix.** The recovery is repeated without such keys, for the voters with intact disks that [stopped cleanly](disk-image-voted-to-drop-a-proposal.md).

**Cost.** A further scan of the partition's changes in that case.

**Still open.** The key itself, and a voter that has lost its data, wait until the silent voter returns or is marked out: the chosen record may exist only there.
So that seed still fails. `TestEmptyVoterWaitsForAnUndecidedKey` shows this. A proposal that waits because its blob is unreadable can still delay every recovery.

**Test.** `TestObsoleteProposalBlocksNoRecoveryOfAnIntactVoter`.
