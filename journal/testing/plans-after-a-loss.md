# Test of the plans after a loss

No defect was found. One program ran the planner of `b96b50ed` and the new one on the same changes, once, on a shared machine.

| Question | Method | Result |
|---|---|---|
| Does an upgrade start moves? | 15 layouts of 8 to 60 nodes, both policies, 40 random losses and additions each. Each planner then planned the other's ring | No move in 600 steps, in either direction. Halfway through an old plan, the new planner moved at most 0.4% more copies |
| Does balance drift? | The worst device in those steps | No. Layouts that the old planner kept within 0.1 to 0.8% now reach 1.2 to 1.4%, which is about the tolerance |
| Are fewer copies moved? | The sum over each sequence | From 14% fewer to 0.2% more |
| Do repeated plans converge? | A new plan after each sixth of the moves, alternately with and without the lost devices | Always, with at most 6% more copies than one plan |
| Is it slower? | 240 nodes of 24 devices, 2^17 cold partitions, 3, 10 and 12 zones, 1 to 240 lost devices | 0.4 to 1.3 s of CPU instead of 0.3 to 1.1 s. The worst ratio was 2.4, with 240 lost devices |

- `TestHandoffsBecomePrimariesOfEitherFragment` makes each of two filled handoffs the primary of the other's fragment. No fragment was lost. If the
  higher position is lost first, both fragments are written again, because the plan does not know the order of the losses.
- Its first version assumed that a node is down once repair has filled its handoff. Repair does that earlier for a blob that lacks two fragments.
- `TestLossDuringAChangeOfClassesPromotesNoOtherClass` loses nodes while the rings move to their classes.
- The changed hashes of `TestResultsMatchRecordedHashes` pin nothing that is recomputed: only the leader and the preview plan, and the log holds the resulting lists.
  They also covered `Build` and the encoding, which now have their own hashes, equal to those of `b96b50ed`.
