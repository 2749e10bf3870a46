# `ring set-class` overfilled a class

A model tester found it on real processes. An accepted `hot=ssd` filled the flash devices, the moves never ended, and hot PUTs got 503. There were three ways.

**Cause.** The check omitted the other ring's share of the devices that both use, and the moved copies that stay in the trash. With a device out, the ring had
too few nodes to plan a move, so nothing was checked.

**Fix.** The command also checks the devices that both rings use, by weight. If `trash-retention` exceeds a minute, it adds the incoming bytes to those in use.
It refuses to take devices from a ring that then has too few nodes that are not out. Freeing surplus copies under disk pressure was written and withdrawn,
because it shortens a promised retention.

**Cost.** A split of well-filled devices takes two steps, or a lower `trash-retention`.

**Tests.** `TestCheckRingSpaceCountsWhatStaysOnTheClass`, `TestRingWithTooFewNodesLosesNoMember`.
