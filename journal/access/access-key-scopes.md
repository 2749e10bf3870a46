# Root keys, key scopes and policies that cannot apply

## Problem

Directed tests of 20e8039 showed that every writing key of a tenant had the owner's exemption. It could delete the policy that denied it,
bypass GOVERNANCE and publish its bucket. A key that was revoked while its `PUT ?policy` lacked one byte still changed the bucket.
Policies that Amazon refuses were stored and never matched, so their denials did nothing.

## Where a bucket change is authorized

| Option | Result |
|---|---|
| Check again in the gateway after the body | Rejected: the gateway's catalog may be old, and the revocation can commit before the change does. |
| Evaluate the policy in the controller | Rejected: the state machine would need client headers and a second evaluator. |
| Send the tenant and the catalog revision of the decision | Chosen. Object writes already do this. The bucket's revision covers the policy, and the tenant's covers its keys. |

## Who may change a policy

Amazon exempts only the account's root user, and leaves the rest to IAM, which ringstore lacks. With that rule alone, a key that is denied
only `s3:DeleteObject` still deletes the policy. So a key that any denial covers needs an explicit `Allow` to change the policy. Reserving
policies to root keys was rejected: the catalog does not record which old key was a tenant's first, so no old key is a root key, and every
tenant would have lost that operation.

## Append-only keys

A bucket policy can require `If-None-Match`, but then every client must send it. The gateway adds the condition instead, and the coordinator
checks it at the commit. A first design let such a key add versions in a versioned bucket. That was dropped, because a lifecycle rule for
noncurrent versions turns an overwrite into a deletion. With versioning suspended, a write over a delete marker passes the condition and
replaces a noncurrent null version, so it is refused.

## Policies that were stored without validation

| Option | Result |
|---|---|
| Keep evaluating them | Rejected: a denial of `s3:DeleteObject` on the bucket's ARN protects nothing. |
| Refuse every request to the bucket | Rejected: one stray action in a statement stops a tenant. |
| Let the invalid part grant nothing and deny broadly | Chosen. Only the actions in that part change. |

A stored policy may also name a tenant ID that was not yet issued. Random IDs would prevent that, but IDs order the tenants and appear in
ACLs. Instead a validated policy has a format byte, and one without it treats each tenant that is newer than the format as unnamed.

The table of condition keys was compared with a stored copy of the Service Authorization Reference. It adds `s3:if-match` for `DeleteObject`,
which that copy lacks, because ringstore evaluates the header there. The rules for lists and wildcards come from two public test suites
that probed Amazon.
