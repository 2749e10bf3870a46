# The read-only administrator is a role, not a flag

An auditor or a billing job needed credentials that could also purge every tenant. Each RPC method already names its roles, so a new role
starts with no method, also at the servers of an earlier release, which cannot parse its name.

| Option | Verdict |
|---|---|
| A flag in an administrator's certificate or in the catalog | Rejected. A new method, and an old server, would permit everything until someone added a check. |
| A check in the command | Rejected. The holder of the certificate can use another client. |
| The role `observer` | Chosen. A test calls every method ID at a controller and a node, and compares those that are not refused with a list. At its first run, 108 calls were refused. |

What was not obvious:

- An administrator's catalog holds every secret key. Observers get the daemons' catalog, which now keeps the keys without their secrets, so `key list` needs no second path.
- Reading that code showed that a delta was redacted only if it had keys or targets. The start of an import sent its credential to daemons.
- `register.scan` and `blob.read` change nothing, but return objects' content. They are refused, and with them `locate` and `verify`.
- Wrong guess: `usage` needs only `listing.usage`. It first finds the shard's coordinator with `register.observe`, whose fields can force an election.
  The server drops those fields for an observer.
- `control.exchange_surveys` both reads and writes, so it is refused, and with it `node can-stop`.
- The seed of the ring's hash stays in the catalog, because the client needs it to find a shard.
