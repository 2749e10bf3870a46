# One undecided key kept restarted voters from recovering

**Found.** By seed 1700008358 of the register's `TestSimulation`, which a model ran. With one primary down and the disk of another lost,
a third voter restarted, and the whole partition answered 503.

**Cause.** A recovery resolves every key that its targets may lack. One key had an obsolete proposal that [only the silent primary could decide](one-key-blocked-its-partition.md),
so the recovery activated no voter.

**Fix.** The recovery is repeated without such keys. A voter that may have lost one stores it as [skipped](../../docs/unchosen-proposals.md#skipped-keys), and completes no quorum for it.

| Failed attempt | Result |
|---|---|
| Only voters that stopped cleanly skip the key | On five real nodes, one down, one replaced disk and two crashes made the partition answer 503. |
| A separate request stores the skipped keys before the Install | A disk that was reverted in between became complete without the key, and a read missed the object. |
| A status shows an activation that is still queued | A disk image counted as recovered before it reported its skipped keys, and a write was lost. |

`TestUndecidedKeySimulation` found the last two, in 4 of 9,000 seeds.

**Cost.** A further scan of the partition's changes in that case, and a list in the state of a replica.

**Tests.** `skipped_keys_test.go`, `TestObsoleteProposalBlocksNoRecoveryOfAnIntactVoter` and `TestEmptyVoterRecoversWithoutAnUndecidedKey`.
