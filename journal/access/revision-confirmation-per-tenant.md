# Reinstating a write took a round for each tenant

**Found.** A model, by reading. In the simulation, three forgotten writes and 300 tenants caused 3,609 fetches, one round after another under the key's lock.
It was not shown on real processes.

**Cause.** Without a catalog lease, a quorum must confirm that no restricting change follows the write. A record does not name its writer's tenant,
and a request could name only one.

**Fix.** The request names `catalog.AnyTenant`, which a change of any tenant voids. Reinstatement already needs cluster version 3.

**Tests.** `TestReinstatementWithoutALeaseTakesNoRoundPerTenant`, `TestChangeOfAnotherTenantVoidsOnlyTheAccessOfAnyTenant`.
