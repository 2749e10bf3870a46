# A coordinator without controllers stamped versions early

**Found.** A model tester set the controllers' clocks back, cut the nodes off and corrected the clocks. A later PUT expired after 10 s
under a 50 s rule, and its COMPLIANCE retention was 47 s short.

**Cause.** The timestamp had two lower bounds, reference time and the last cluster time. The first was wrong, and the second stood
still.

**Fix.** The bound is now the last cluster time plus the time since it advanced. That leaves a `time step` that the node has missed,
which can lie before the timestamp. So versions and uploads record `ClusterTimeAge` from cluster version 3 on, and their ages exclude
the gaps of that period. Locks already did so.

**Cost.** One byte for each version and upload, which earlier releases skip. An age that starts during an outage of the controllers is
lengthened by the whole outage, not only by its remainder.

**Rejected.** Trusting the node's wall clock during an outage: one that is years ahead would create COMPLIANCE locks of years.

**A later lead.** If cluster time stands still for 30 s, and a node then restarts and misses a `time step`, it reports a `RetainUntilDate` that is
30 s early. A model repeated that on real processes. Only the reported dates are early: the step is a gap, and a 50 s rule expired another
object of that moment after 58 s. The first test below shows the same for a lock.

**Tests.** `TestCoordinatorWithoutControllersShortensNoLockOrAge`, `TestProjectedClusterTimeIgnoresControllerClocks`.
