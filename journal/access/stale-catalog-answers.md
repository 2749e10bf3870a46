# A gateway without controllers answered from its stale catalog

**Found by** a model tester, who cut one gateway from the controllers. Its ListBuckets omitted a new bucket for as long as the cut lasted, and kept a deleted one.
It accepted 19 PUTs above a tenant quota that a new bucket had filled. It allowed a preflight after DeleteBucketCors, refused changes of a bucket because of
settings that had been removed, and sent `x-amz-expiration` by a replaced rule.

**Cause.** The gateway confirmed the tenant's buckets with a read of one arbitrary bucket, which nodes refused only if that bucket or the tenant had changed.
The usage for a quota, an allowed preflight and a refused change had no confirmation. Response headers used the configuration from the start of the request.

**Fix.** From cluster version 3, that read carries `catalog.AllBucketsFlag`, and nodes refuse it if any bucket of the tenant has changed. The gateway then fetches
the catalog from them, so ListBuckets still works without controllers. CreateBucket and `purge cancel` now wait until every quorum knows them.
The usage of a tenant, a preflight, a refused change and a wrong `x-amz-expected-bucket-owner` are confirmed. The expiration, the null version ID and the lock
are reported under the configuration after the read or commit. A request whose CORS headers have become outdated gets 503.

**Rejected.** Raising the tenant's revision with each new bucket. That would void the tenant's requests in progress, and make degraded partitions settle again for all tenants.

**Cost.** CreateBucket takes up to 3.3 s just after a node fails. While a quorum of some partition is down or cut from the controllers, CreateBucket and `purge cancel`
report an error although they are committed. A gateway without a catalog lease adds one quorum read to each preflight and to each refresh of a tenant's usage.

**Limits.** Before cluster version 3 the list of buckets can still be stale. A repeated CreateBucket was [fixed later](repeated-change-was-not-in-force.md).

**Tests.** `TestGateway/stale-buckets`, `stale-quota` and `stale-answers`, `TestAnswerFollowsRefreshedConfiguration` and `TestAddedBucketAwaitsQuorums`.
The tester's three scripts pass on real processes.
