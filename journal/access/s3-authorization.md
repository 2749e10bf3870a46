# Authorization that depends on the object

## Problem

Object ACLs and `s3:ExistingObjectTag` make a decision depend on the version that is read. Every other decision needs only the catalog.
Without any sharing feature, 388 cases of ceph/s3-tests passed. With ACLs, policies, CORS and POST forms, 528 did (both without the
lifecycle expiry cases). Many cases use an ACL only for their setup.

## Options

| Option | Result |
|---|---|
| HEAD, decide, then GET | Rejected on paper: two quorum reads, and a private version that replaces a public one in between is served. |
| GET, then decide on the result | Rejected on paper: 304, 412 and 416 are computed first and disclose the ETag and the size, and a copy has already committed. |
| Evaluate the policy in the coordinator | Rejected: client headers and addresses would reach the storage nodes. |
| A callback between finding the version and using it | Chosen: `object.VersionAuthorizer`. One read. An edit carries the tags and the ACL that permitted it, and commits only if they are unchanged. |

With the callback alone, any anonymous GET on any bucket would cost a quorum read, because some object might be public. So a bucket gets a
catalog marker before its first shared version. Without the marker or a policy, a foreign request ends in the gateway.

The bucket's owner owns every object. Ownership by the writer would need an owner in each listing entry, and would let a tenant be charged for
objects that it cannot read. That costs 10 cases of the suite.

## Wrong guess

A requester without `s3:GetObject` was refused at once. Two cases showed that one who may list the key must get 404 for an absent object.
