# The timeouts of a write's steps added up

**Found by** a model, on [48 nodes with slow ones](../measurements/48-nodes-with-slow-ones.md): one request at a slow node's gateway had no answer within 60 s. Whether this was its cause is unknown, and that run was not repeated.

**Cause.** A write expires after 25 s of silence, but only its commit checked that. Four earlier steps could each take 13 to 18 s first.

**Fix.** The same check precedes the lookup of the coordinator, the transfer and the confirmation of the copies. So an expired write ends with its current step, after 45 s at most, and so does one whose client has left.

**Rejected.** One deadline through the clients of records and blobs. It would change every call of both, for a delay.

**Cost.** An upload of up to 8 MiB that has waited 25 s for its `100 Continue` gets `SlowDown`.

**Limit.** A commit that starts in time takes up to 20 s. If holders fail meanwhile, the replacement of their copies follows it, and must not be cut short.
A transfer that advances, and a request whose work [can take longer](../../docs/http.md#state-of-the-connection), have no total limit.

**Tests.** `TestSlowStepsOfPutEndWithinClientTimeout` now has a request that expires, and requires its refusal. `TestDelayedRequests/expired-request` covers the S3 layer.
