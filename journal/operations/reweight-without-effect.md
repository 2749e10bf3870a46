# `node reweight` reported success and left the node removed

**Found by:** A model tester.

**How it showed.** The only disk of a removed node was offline. The command printed "Applied", and the node was later revoked.

**Cause.** A removed device that is offline is taken for a detached one, and skipped.

**Fix.** From cluster version 3 on, a change that leaves the node removed is refused, and the error names `device reweight`. Bringing such devices back was rejected: the catalog does not tell them from disks that were pulled earlier.

**Test.** `TestReweightThatCannotCancelARemovalIsRefused`.
