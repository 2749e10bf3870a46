# A gateway without controllers kept refusing under removed settings

**Found by** a model tester. A removed quota, `BlockPublicAcls` or `BucketOwnerEnforced`, resumed versioning and a new CORS rule did not take effect there.

**Cause.** A refused request reaches no node that checks its catalog revision, and the gateway confirmed only denials by policies and ACLs.

**Fix.** It confirms these refusals too, and compares the quotas besides the revision of the bucket.

**Cost.** One quorum read for each such refusal at a gateway without the catalog lease.

**Tests.** `TestGateway/stale-refusals`.
