# A gateway without controllers kept applying a removed Deny

**Found by** a model's reading of the code.

**Symptom.** After DeleteBucketPolicy had returned, a gateway that could not reach the controllers still answered 403.

**Cause.** Such a gateway learns of changes from the nodes' refusals, and a denied request reached no node.

**Fix.** Without the catalog lease, a denial by a policy or ACL is confirmed with one quorum or the controllers. If the bucket has changed, the request gets 503, and its retry uses the new entry.

**Cost.** One quorum read for each such denial at a standalone gateway, or at a node without the lease.

**Test.** `TestGateway/stale-denial`.
