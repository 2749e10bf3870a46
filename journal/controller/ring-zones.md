# Zones: an even spread against weighted shares

**Problem.** The ring spread each list over the zones as evenly as their node counts allowed. The first node of an eleventh rack
then took a fragment of every cold partition: 11.7 times its share at 240 nodes. A mistyped or missing zone did the same.

| Option | Result |
|---|---|
| Keep the even spread, and warn | A warning does not undo 65,536 moves. Rejected. |
| Only cap each zone (2 hot voters, 4 cold fragments), and otherwise follow weight | Three equal zones would often hold hot replicas as 2, 1, 0, so a zone and one more node would lose data. Rejected without a run. |
| Cap, and give each zone its weighted share of every list, rounded down or up | Chosen. Equal zones keep the ring that they had. The first node of a new zone is within 2% of its share and moves at most 1.1 times the minimum, with 1, 3, 4 and 10 zones (`TestFirstNodeOfAZoneGetsItsWeightedShare`). |

The solver needed one more bound for each zone, because a zone with an integer share may not round up. It cannot get stuck: a zone's
share of the list is at least its share of the copies, so the extra positions of the list never run out before those of the copies.

**Wrong guess.** Rounding any zone that is within 1.25% of an integer looked harmless. With 12 equal racks it gives a thirteenth
nothing until it has three nodes. Shares are now rounded only if all zones are that close.

A cap applies only if the zones can satisfy it. With one large zone and one mistyped node, a cap would put a replica of
everything on that node, and still leave no quorum after the loss of the large zone.

**Approval.** The node that makes a cap satisfiable still takes far more than its share. The measure is the rise of the load above the weighted
shares, not the node's own load: a node that joins an overloaded small zone takes more than its share and is welcome. The leader decides and writes the result into the command,
so that replaying the log never runs the ring algorithm.
