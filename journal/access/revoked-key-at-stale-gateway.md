# A gateway without controllers answered a revoked key

A model found this by reading, and a model tester confirmed it: ListBuckets, bucket documents and live usage got 200 after `key revoke`.

**Cause.** These operations reached no node that checks the catalog revision. The same held for a listing of an empty range.

**Fix.** They first read a random key from a quorum. A revocation returns only when every quorum has a device that knows it, so that read refreshes
the catalog. After 500 ms the controllers are asked too. An empty listing asks one shard.

**Cost.** One quorum read for HeadBucket, ListBuckets and each read of a bucket document. They get 503 if neither that quorum nor the controllers
answer.

**Test.** `TestGateway/stale-revocation`, `TestEmptyRangeIsAuthorized`.

A lease from the controllers was rejected: clients call HeadBucket or GetBucketLocation before a GET, which must work without controllers.
