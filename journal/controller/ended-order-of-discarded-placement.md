# A second restore let the voters of a discarded placement serve

**Found by** a model, by reading. A backup or a node's catalog had the open rebuild order of a replacement cold ring or a discarded move, and was restored before the rebuild had run.
In the simulation the partition then took writes without a rebuild. On real processes, with the nodes paused at the order, 18 of 64 keys were wrong and `status` named no partition.
With the fix all 64 got 503, and were right after another order.

**Cause.** The order starts an epoch that is not skipped, and excuses all earlier promises. A restore [ends open orders](restored-rebuild-order.md). The voters then counted as an intact quorum, and recovered without a rebuild.

**Fix.** A restore gives a skipped epoch to each placement whose open order follows an earlier restore. It is `placement_lost` until the next order. The leader computes this before the append.

**Cost.** Such a partition needs another order even if its rebuild had finished. That rebuild loses nothing while its voters are up.

**Rejected.** Judging by the promises: an interrupted rebuild has raised them already.

**Test.** `TestRestoreThatEndsTheOrderOfADiscardedPlacementNeedsAnotherOrder`.
