# A second restore lowered the revision, and a gateway accepted a revoked key

**Found by** a model tester, on real processes. One backup was restored twice, the second time without the nodes' catalogs. A gateway that kept running held a higher
revision than the controllers. After `key revoke` had returned, that key still read and wrote there.

**Cause.** A restore added a constant to the revision. The gateway took the new catalog for an old one, and the voters took its requests for later than the revocation.

**Fix.** The revision follows the leader's clock, like the ring epoch, and passes that of every branch, gateway and daemon that polls the empty controllers.

**Failed attempt.** A gap that grew with the backup's age gave a newer backup the lower revision.

**Cost.** Revisions have twelve digits after a restore. A gateway that is cut off during a restore with a late clock can still hold a higher one, and [then replaces it](discarded-catalog-of-gateway.md).

**Tests.** `TestRestorePassesTheRevisionsOfEarlierRestores` and `TestRestorePassesTheRevisionOfARunningGateway`.
