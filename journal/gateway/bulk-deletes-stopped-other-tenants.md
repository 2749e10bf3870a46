# Bulk deletes stopped every tenant

**Found by** a model tester. One tenant sent DeleteObjects with 1,000 keys on 2,000 connections. None was refused or answered, and another tenant got 503 for 30 s.

**Cause.** Such a request took one slot, but ran 32 updates at once. The slot was revoked after 1 s, and a waiting request started anyway after 5 s.
`DeleteMany` also went on after its client had left, and had no deadline for keys without a quorum.

**Fix.** A fifth pool counts the updates: 128 for a tenant, and 512 for a gateway. It revokes nothing, and refuses after 20 s or once the client has left.
`DeleteMany` checks the connection before each key, and starts no key after 20 s if another has failed with a 503.

**Rejected.** Charging 32 slots, because the two timeouts of slots would still let all requests run together.

**Cost.** A gateway runs 4 large DeleteObjects of one tenant at a time. In the rerun none of the other tenant's 1,556 requests failed, but the slowest took 13 s, on an oversubscribed host.

**Tests.** `TestUpdatesOfBulkRequestsAreBounded`, `TestWaitsOfRequests/bulk-deletes`, `TestDeleteManyEndsWhileKeysAreUnavailable`.
