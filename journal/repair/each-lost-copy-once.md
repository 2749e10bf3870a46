# Repair wrote more copies than were lost

**Problem.** The full-size repair of two nodes of 240 wrote 1.49 copies for each lost one. An automatic rebuild wrote 2.02. A model found three causes.

1. **The handoffs forced the zone.** With 12 zones, each needs one of the 16 positions of a cold list. The planner kept a row's handoffs, so in two thirds of the rows
   only the zone of the lost node could take its fragment. That overloaded the zone, and balancing moved healthy fragments out of it.
2. **The ring ignored the handoff that repair had filled.**
3. **A move writes a slow holder's copies to a handoff.** This is not fixed; see below.

## Options for the planner

Cold ring, 240 nodes, 12 zones, 65,536 partitions, two nodes lost. Ratios count positions (`TestCopiesWrittenForEachLostCopy`).
*Repaired* includes the writes of a repair that has filled the handoffs first.

| Option | Moving partitions | Direct | Repaired |
|---|---|---|---|
| Before | 9,864 | 1.26 | 2.26 |
| A: handoffs yield when the zone's devices reach their tolerance | 8,906 | 1.09 | 2.09 |
| A, and promote handoffs before the solver runs | 11,006 | 1.02 | 1.12 |
| A, and promote inside the first round, so that a promotion is reverted before a healthy copy moves | 9,277 | 1.11 | 1.59 |
| B: A, and balance the handoffs alone before any copy. **Chosen for drains** | 8,974 | 1.00 | 2.00 |
| B, but handoffs yield at the quota | 10,082 | 1.00 | 2.00 |
| B, and promote inside the first round. **Chosen for devices that are down** | 11,214 | 1.00 | 1.07 |

The fourth row was a wrong guess: exchanges passed the overload of the handoffs back to the copies. B prevents that.
A second plan that evens out the zones later proved unnecessary with 12 zones.

On 20 local nodes with 256 partitions and 6,000 cold objects, an automatic rebuild wrote 7,194 copies for 3,544 before (2.03), and 3,887 for 3,486 afterwards (1.12). Each is one run.

**Costs.** Promotion moves 14% more partitions than before; the additional ones change only handoffs, and write no object. It also uses the tolerance that the planner used to leave unused:
on 240 nodes of 24 devices, which have only 34 hot copy positions each, the worst device deviates by 7.5% instead of 1.7%. There the repaired ratio is 1.23 for cold and 1.06 for hot.
A device that is removed at once is promoted away too, because writes have used its handoffs, and a long repair passes `repair-after`.

**Not solved.** With 10 zones the direct ratio is 1.31 (1.29 before), because rule 4 keeps a fragment of each partition in each zone. With 3 zones the repaired ratio is 1.67, because repair
chooses the first handoff whatever its zone.

**Compatibility.** Only the leader plans, outside Raft's Apply, and the rules that decide whether a ring needs a move are unchanged. So there is no gate.

## Slow holders

On the same 20 nodes, `node remove` of a dead node wrote 3,580 copies, for about 3,600 expected. With one other node paused for 4 s at the start, it wrote 4,839. Each is one run.
In the code, `Server.requireRedundancy` and the fallback of `movesJob.copyPage` always use handoffs, so one primary that misses an inventory gets all of its copies of that page rebuilt.
`Inspector.RepairObjects` does the same for a blob that lacks the dead node's copy and a slow holder's. These copies are later removed as surplus, which the full-size run showed too.
That this explains the remaining two thirds of that run's excess is likely, but not measured.

A fix has to delay those handoffs while the holder is not marked down, and only for a limited time: otherwise a one-way network fault blocks the move.
