# Revoked keys of tenants take no space

The controllers store each revoked key ID, so that `key create --access-key` cannot make its signed requests valid again.
A root key could grow that set without a bound, by creating and revoking keys in a loop.

Only the last option was built.

| Option | Verdict |
|---|---|
| A limit on a tenant's revocations | Ends the rotation of keys for good. |
| Keep each tenant's latest 1,000 | An administrator could revive an older key, and it needs a new stored field. |
| Reserve a prefix for such IDs | The revocation of a mistyped ID would succeed, and a second site could not be given the same key. |
| **End the ID with a 30-bit checksum of its 60 random bits and the cluster's ID** | No state. An administrator cannot create such an ID here, a repeated revocation is recognized, and a typo is not. |

The cost: a tenant's key that a forced restore has lost cannot be created again under its ID. A duplicate of the creation itself is stopped only by the cache of 32,768 results, like every other command.

An independent test found that a restore of an older backup forgot the later revocations. It now adds the keys that the backup has and the adopted catalog lacks.
An administrator's key that was both created and revoked after the backup stays unknown.
