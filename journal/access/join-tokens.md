# Joining hosts, and the life of their certificates

## Problem

The first deployment procedure generated every private key on the administrator's machine and needed one `scp` per host.
Certificates never expired and could not be revoked, so a discarded system disk gave access to all data permanently.

## Where tokens live

| Option | Objection |
|---|---|
| In the Raft log | Controllers 2 and 3 must join before a Raft group exists, and a replacement may have to join without a quorum. That needs a second mechanism. A restored backup revives used tokens. |
| Signed and stateless | It cannot count uses or be revoked. |
| In the memory of the controller that created it (chosen) | A restart of that controller ends its tokens. Creating another is one command. |

Only the node's ID goes through Raft. The admission is idempotent until the node first starts, so a lost reply needs no
cleanup. Before the rings exist, joined nodes wait in a list: adding them one by one to a live cluster would build the
ring on the first five and then move almost every partition.

## Who signs

Renewal without an operator needs an online signer, so the controllers hold the authority's key. An intermediate
authority would keep the root offline, but gains nothing until intermediates can be revoked, and a controller can already
rewrite the catalog.

## Expiry

Certificates had no expiry so that a wrong clock could not split a cluster. They now start in 1970, last a year and are
renewed after four months, so a clock has to be eight months fast to matter.

## When to revoke

Revoking at `node remove` would stop the drain. Revoking when the node is down and on no list would catch a node that
restarts before it has confirmed that its copies exist elsewhere. So revocation follows 10 minutes after either a finished
drain or such an outage, and `node revoke` exists for theft. The check runs on every call, not in the handshake, because
connections last for months.

## Revoking gateways and administrators

At first all gateways had the ID 0, as did all administrators. None could be revoked, and a stolen certificate could renew itself.

| Option | Objection |
|---|---|
| A list of revoked certificates | The holder renews first, and has another certificate. |
| Named members in the Raft log, as for nodes | A join would need a quorum, which an administrator who comes to restore the controllers lacks. |
| A random ID that renewals keep, and a list of revoked IDs in the catalog (chosen) | No command lists the IDs, so a mistyped one would be revoked in silence. The ID therefore has a MOD 97 checksum. |

## Wrong guess

That check needed the controller's catalog without a lock. The first version published the catalog whenever a command
returned a delta. A restore returns none, so `status` hung after it. The end-to-end deployment test found this.

## A controller without a quorum

A restarted controller has not applied its log, so alone it knew no revocation and issued a token to a revoked administrator.
Reading the unapplied entries would not help a controller that was down during the revocation. Issuing now asks the leader,
and so does each join, about the token's creator. Only controllers that are empty, and reach no other that has state, still issue
alone: that is how a cluster is first formed, and how an administrator joins to restore it.
