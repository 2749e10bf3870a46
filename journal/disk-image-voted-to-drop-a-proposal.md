# A disk image voted to drop a proposal

**Found.** By a model tester, with one primary down and another started from a recent disk image. A GET returned the object from before
an acknowledged write, also after all nodes had returned.

**Cause.** An obsolete proposal had replaced that write on the third primary. The image, still recovering, completed the quorum that dropped
the proposal, and that quorum's record was proposed again. A recovery that skipped the key would have given the image the same vote.

**Fix.** A voter that is recovering from an unclean start counts only if all voters answer and none of the proposal's earlier writes is missing. Its recovery skips no key.

**Cost.** While such a key waits for a silent voter, a voter that crashes does not recover in that partition, so further crashes can cost the partition its quorum.
If the missing voter has lost its data or is out, the proposal is completed late.

**Tests.** `TestDiskImageDoesNotVoteToDropAProposal` and `TestProposalIsCompletedIfDiskImagesLackItsPredecessor`.
