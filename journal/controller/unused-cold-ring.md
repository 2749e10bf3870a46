# A twelfth node made 12 the minimum

**Found by** a model tester.

**Symptom.** A cluster without cold data grew to 12 nodes. `node remove` and `node revoke` were then refused, also for a stolen host, until a replacement had joined.

**Cause.** The scheduler created the cold ring as soon as it could, and no transition drops a ring.

**Fix.** From cluster version 5, a grown cluster gets the ring on request. A gateway asks before it creates a cold bucket or stores a cold class, an import does so too,
and a node asks when a scan meets a transition rule. Each waits for the ring. The request is volatile at the leader, and repeated.
A restored catalog still gets the ring at once, because the disks may hold its objects.

**Rejected.** Dropping an unused ring: a cold-class write involves no controller, so the proof needs a fence and a search of all devices, and a mistake loses objects.
Every running process would also have to expect a ring that disappears.

**Cost.** The first use waits for one ring epoch. While no controller leads, or after 20 s, a cold-class write is stored as `STANDARD`, as in a smaller cluster, and CreateBucket gets 503.
A cluster that is initialized with 12 nodes, or already has the ring, keeps that minimum.

**Tests.** `TestUnusedColdRingPermitsARevocation`, `TestLeaderCreatesColdRingOnRequest`, `TestColdClassRequestsDeferredRing` and `TestTransitionRuleRequestsDeferredRing`.
`TestAddedNodeMatchesPreview` no longer expects the ring, and `TestColdRingOfRestoredCatalogIsNotDeferred` has taken that check.
