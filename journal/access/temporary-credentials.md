# Temporary credentials without stored state

A studio's audit asks for credentials that expire. A render farm obtains thousands per hour, so issuing one must not write to the controllers:
every catalog revision goes to every node. They must never exceed their parent, and must end with it.

## Options

Only the third was built, and nothing here is timed.

| Option | Why not |
|---|---|
| A catalog entry for each session | A Raft write and a broadcast each, and a collector for expired entries |
| A token that seals its secret under the master key | Clusters without encryption have no master key, and rotation must keep old generations for live tokens |
| **The secret is a MAC of the token under the parent's secret** | Chosen |

The request's own signature then authenticates the token, so the token needs no tag and no cipher. The holder of the parent can compute sessions
offline, which gains it nothing but a free choice of the `session` and `subject` in the access log; the log still names the parent. The secret of a key
with a web identity is never printed, so its subjects are those that a gateway verified, unless an administrator supplied the secret.

The request runs with the parent as its credential. So the scope of the key, the bucket policies, the check at commit and the barrier of a
revocation apply without new code. A request without a token pays one more header lookup, and a lookup of its tenant at each decision, for suspension.

## Roles are access keys

A role needs a scope, a name in bucket policies, and a revocation with a barrier. An access key has all three, so a web identity is one more field
of a key, and the catalog has neither roles nor providers. The cost is that IAM's role calls do not exist, nor the ceph/s3-tests cases that begin with them.

## Session policies

The authorizer had three shortcuts for a bucket without a policy: the owner's, the provisional decision of DeleteObjects, and whether a missing key
may be reported. A session policy has to disable each. Conditions on tags, locks and upload headers are refused, because their values are known only
in later decisions, which the bucket's policy alone schedules.
