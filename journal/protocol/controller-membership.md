# Changing the controllers online

**Problem.** The number and the addresses of the controllers were those of every configuration file. A replacement at another address printed
"Joined" and never voted. A new address needed an edit and a restart of every process, and another count needed a restore.

## Where the list lives

| Option | Why not, or why |
|---|---|
| In Raft's configuration, with network addresses | No node sees it. It has no revision, so the witnesses cannot show that it was rolled back, and old entries name dead addresses. |
| DNS names only | Covers a move, but no change of the count, and needs a DNS that the operator controls. |
| **In the catalog, with Raft reconciled to it** | Distribution, witnesses and fork detection exist already. Raft keeps IDs as its addresses. |

Two sources can disagree, so their order is fixed: each server of Raft is in the catalog. An addition changes the catalog first and a removal last.
One loop, which only adds, repairs every interruption. Quorums (elections after a start, confirmed terms, digests, the median clock, the master key) are
counted among Raft's voters, never in the catalog.

A new host gets a new ID. Giving it the ID of the old one at another address was rejected: if the old process returned, one ID would vote twice in a term.
`set-address` is for a controller that keeps its directory.

## Discovery

Only nodes persist the catalog. So every process keeps the list in a file beside its credentials, which it can already write for renewals.
A redirect carries the version of the list in the unused high half of its leader ID, so a healthy cluster sends no additional request.

An edited configuration must win over that file, or a restore into new hosts is impossible. The first design reset the version to 0 on an edit. The
stored catalog of a node would then have undone the edit at once. An edit now keeps the version, and only a running controller replaces it by an equal one.

## What the tests found

- The check of a snapshot's metadata assumed the initial membership. After an addition, each leader quarantined its own directory when it sent its
  snapshot to the new controller, until none was left. The test with real processes passed, because it takes no snapshot in 35 s; those with a threshold
  of 16 entries failed. The membership now has a second copy in each snapshot.
- In 1 of 12 runs, controllers that were emptied within a probe interval of a removal waited for the removed one. None had stored the new list yet.
  The leader now stores it before it replies.
- From reading: `failures > count/2` accepts two of four holders of the master key, and the transport's retry of AppendEntries never ended for a removed server.

## What an independent test found

- `set-address` accepted three wrong addresses in a row, and `controller list` showed all three voting: each probe used a connection to the previous address.
  No new process could have reached a controller. The leader now dials the listed address. A moved controller that is elected before its restart
  would still block every command, so it transfers the leadership.
- With controller 3 down, 4 and 5 were added. Then 1 and 2 failed and 3 returned, and three of five intact voters elected no leader. Controller 3 knew neither
  address, counted its majority among 1 to 3, and hashicorp/raft refuses a vote to a candidate outside the voter's own configuration. `missed_changes.go` removes
  all three obstacles. Refusing promotions while a voter is down was rejected, because that is how a lost host is replaced.

## Limits

- A gateway, daemon or administrator that is off while every address changes has no catalog from which to ask a node.
- The seeded simulation runs the leader's decisions, the restore and the clients' discovery, but not Raft. Package `controller` tests that on loopback.
