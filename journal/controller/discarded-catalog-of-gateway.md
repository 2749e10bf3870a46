# A gateway kept a catalog that a restore had discarded

**Found by** the model that [raised the revision of a restore](restore-lowered-revision.md). Another model reproduced it on real processes.

**Symptom.** A gateway is paused during a second restore, whose controllers' clocks are two minutes late. It then holds a higher revision than they do.
After `key revoke` had returned, that key still read there, until a restart.

**Cause.** The controllers refused its polls, and it treated that like an outage. The voters took its requests for later than the revocation.

**Fix.** A node with a restored catalog refuses a request that is over 8,192 revisions ahead. A leader that the nodes have confirmed marks its refusal of an unknown catalog.
After 3 s of such refusals, a gateway or daemon starts again within its process.

**Rejected.** Raising the controllers' revision past the gateway's: each node would then need a snapshot, and lose the hashes that show a fork.

**Cost.** That gateway closes its client connections once. After a second restore, a node that has not yet fetched the new catalog refuses the gateways that have.
A discarded revision that was less than 8,192 ahead passed the nodes, until [requests named their lineage](equal-restore-revisions.md).

**Tests.** `TestRequestOfSilentGatewayIsRefusedAfterRestoreWithLateClock`, `TestGatewayReplacesDiscardedCatalog` and `TestLeaderThatMayLackChangesDiscardsNoCatalog`.
