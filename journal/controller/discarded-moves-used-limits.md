# Moves that waited for a rebuild order used up the move limits

**Found.** A model showed it in the simulation: with `move-limit=1`, the move of a partition with `placement_lost` kept a healthy one on a removed node.

**Cause.** Only the voters know that a placement is [discarded](move-after-discarded-placement.md), and heartbeats carried only a count.

**Fix.** A heartbeat lists those partitions. If the other running voters are no quorum, the scheduler starts no move, and does not count one that has
started. Safety does not depend on the list.

**Cost.** Up to 65,536 partition IDs in each heartbeat until the rebuild. Moves that started before the first heartbeats resume together after the
order, and can then exceed the limits once.

**Tests.** `TestMoveOfADiscardedPlacementDelaysNoOtherMove`, `TestMovesStartOnceNoVoterReportsADiscardedPlacement`.
