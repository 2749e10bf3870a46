# Open: stopped clocks prolong the catalog lease

**Found by** a model, by reading, and shown in the simulation. It is the remainder of [a suspension's effect](suspended-host-lease.md), and outside the fault model's assumption on clock rates.

**Symptom.** A hypervisor stops all clocks of a coordinator while a key is revoked. Within 3 s of its resumption, a write with that key arrives through a gateway that also lacks
the revocation. The voters refuse it, and it has an unknown outcome. With at most one voter down, the next read drops it. With two of five down, it takes effect.

**Cause.** The lease lets the coordinator store the proposal before any other voter has checked it. It and the two silent voters are a quorum that may have chosen it.

**Attempt.** Calling `confirmAccesses` for every proposal in `applyUpdates` removes the symptom. It adds a round trip to each write, and cost up to 23% of the nodes' CPU
for 4 KiB PUTs in three pairs of runs on a busy machine. Seven tests of the eight packages that were run then failed. Three count requests, and two script a write without that round.
Two are fault tests whose failures were not diagnosed: `TestFaultOfOneNodeCausesNoLastingWait/hung_disk_cold` and `TestHandoverWaitsForBrieflyUnreachableCoordinator/lost_packets`.
So it was not kept.

**Test.** `TestWriteUnderCatalogLeaseOfStoppedClock`, with an expected failure for two voters.
