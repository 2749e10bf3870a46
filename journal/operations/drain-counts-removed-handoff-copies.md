# A drain counted handoff copies that had been removed since

**Found by** a model tester, in the [fix for failed holders](drain-counts-failed-holder.md).

**How it showed.** During a drain's verification, a primary was paused, resumed and later destroyed. At "safe to switch off", 70 of 98 sampled objects of the drained node lacked a fragment.

**Cause.** The drain counted copies on handoffs. Those were removed as surplus once the primary had returned, and the final probe asked only the handoffs.

**Fix.** An inventory page states how many surplus blobs of the partition the device has trashed. If that number has changed on the holder of a counted
misplaced copy, all primaries must answer the probe too.

| A counted copy stops being live because | What covers it |
|---|---|
| Its device dies, hangs or goes offline | The probe |
| Its device restarts or loses data, or the placement changes | `evidenceScope` |
| It is removed as surplus, which needs a copy on every primary | This fix. A moving partition has no removals. |
| It is removed as garbage or as an orphan | No record references it any more |
| It becomes corrupt, or is found corrupt, after it was counted | Nothing: the audit and repair replace it, as they do after the report |

**Rejected.** Down marks do not show every return of a primary. Keeping all surplus copies during a drain could fill the handoffs, because a lost blob blocks a drain for good.

**Cost.** `InventoryPage` has one more field, which earlier releases skip. One more query goes to each such holder for each partition. A drain waits
while its node cannot reach a primary that the handoffs reach.

**Upgrades.** A model found by reading that a holder of an earlier release reports no removals; the simulation confirmed the false report. Before cluster version 3, a drain that has
counted a misplaced copy therefore needs all primaries to answer. While one is down, it waits and repeats the verification of that partition. Moves do not wait.

**Tests.** `TestDrainDoesNotCountRemovedHandoffCopies`, `TestDrainDoesNotCountCopiesRemovedByEarlierRelease`, `TestInventoryCountsOnlySurplusRemovals`.
