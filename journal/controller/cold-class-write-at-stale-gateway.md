# A gateway that had missed the cold ring stored cold classes as STANDARD

**Found by** a model tester, on real processes. A gateway was cut off from the controllers while the twelfth node joined. It stored PUTs and copies of a cold class
as `STANDARD`, and answered 503 to the parts of a cold-class upload.

**Cause.** The new ring changes no hot placement, so no node refused the gateway's catalog. Only [reads](cold-ring-at-stale-gateway.md) fetched the ring.

**Fix.** Before a gateway without the ring resolves a cold class, it asks a quorum of the key's voters with `blob.confirm_no_cold_ring`. A node that has the ring refuses,
and the gateway fetches its catalog or answers `SlowDown`. A part and a completion fetch the ring as a read does, because their upload proves that it exists.
On real processes, a PUT, a copy, a part and a completion through such a gateway each gave `GLACIER_IR`.

**Cost.** In a cluster without a cold ring, each request that states a cold class takes one more round trip.

**Limits.** The query needs cluster version 5. While the ring's revision spreads, a quorum may still lack it, and the class is then `STANDARD`.

**Rejected.** Waiting for the ring as a read does: in a cluster without one, every such write would wait 2 s.

**Tests.** `TestGatewayWithoutTheColdRingResolvesNoColdClassAsStandard`, `TestPartsOfAColdClassFetchTheColdRing` and `TestDiscoveryOfAnAbsentColdRingNeedsOnlyAQuorum`.
