# The other site's changes ignored the replica's policy

**Found by** a model tester. The replica denied `s3:ReplicateObject` and `s3:ReplicateDelete` to everyone, and still applied versions and deletes.
A session with only `s3:Put*` that knew the link's ID could delete a version.

**Cause.** A message was authorized only as `s3:PutReplicationConfiguration` on the bucket. Policies accepted the other actions as unimplemented.

**Fix.** The gateway evaluates those actions and `s3:ReplicateTags` for each key. It passes on the rest of the message, and names the denied changes as failed, so the primary defers and reports them.
The nodes already refuse a message whose bucket has changed since its authorization. As with Amazon, a Deny of `s3:PutObject` does not stop replication.

**Cost.** A message lists all versions of a key, so a denied delete marker also defers that key's newer versions. A sender before cluster version 5 gets 403 for its whole message.

**Limit.** A backfill is an import by the cluster, and evaluates no policy of the replica. A full key of the owner that knows the link's ID may send changes, as it may replace the policy.

**Tests.** `TestDeniedChangesAreDeferredWithoutDelayingOthers` and `TestGateway/replication-actions`.
