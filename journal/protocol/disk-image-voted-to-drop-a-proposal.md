# A disk image voted to drop a proposal

**Found.** By a model tester, with one primary down and another started from a recent disk image. A GET returned the object from before
an acknowledged write, also after all nodes had returned.

**Cause.** An obsolete proposal had replaced that write on the third primary. The image, still recovering, completed the quorum that dropped
the proposal, and that quorum's record was proposed again. A recovery that skipped the key would have given the image the same vote.

**First fix.** An unclean voter counted only if all voters answered and the history showed no missing write. Models found these holes by reading, and each lost an acknowledged write in a Go test:

- The resolution of an unreadable inline blob had its own quorum read, which counted images.
- The check of the history ignored acknowledged writes, and the discarded first write of a key.
- It took the last write for the proposal's own, although a fence, a retry and a re-proposal add none.
- An image could outvote the proposal itself while the holders of its blob were merely silent. A settlement could also declare that proposal obsolete without proof.

**Fix.** An unclean voter never completes the quorum that disproves a proposal by itself. The [second rule](../../docs/unchosen-proposals.md) needs other evidence, and the exact predecessor.
That makes proven ranges safety-critical, so a settlement now fails if a checkpoint prunes the change index during its scan.

**Cost.** A re-proposal, or a proposal in an unproven range, is completed late if crashed voters are needed for its quorum.

**Tests.** `predecessors_test.go`, `TestDiskImageDoesNotVoteToDropAProposal` and `TestProposalIsCompletedIfDiskImagesLackItsPredecessor`.

A range is now [unproven only for the skipped keys](unproven-range-completed-a-failed-write.md).
