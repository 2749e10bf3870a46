# Upgrading the controllers from format 1

## Problem

Controllers stop with different snapshots and with entries that they have not applied. The next release changed how many
commands apply: breakers trip in the catalog, a rebuild starts an epoch, buckets have limits, a tenant's first key is a root
key. Replaying old entries under those rules gives each controller another state, depending on its snapshot. One extra revision
also makes every later `IfRevision` fail, which drops acknowledged changes. While development replayed them that way, the
controllers and the nodes disagreed on which keys were root keys.

## Options

| Option | Objection |
|---|---|
| Require a clean stop with a final snapshot | A crashed cluster must open too. |
| Upgrade by a restore from the nodes' catalog | It loses what no node has seen, and the breaker counts. |
| Branches for old entries in the current state machine | They would be spread over every transition, and any later change could break them unnoticed. |
| A frozen copy of the old transitions (chosen) | 1,350 lines and their generated codec. They can be deleted with the support for format 1. |

The copy has no error texts and no results. The state is migrated at the first command of the new format, which is the same log
index everywhere, and the digests are compared before the first leader serves.

## Evidence

The old release's own state machine ran 300 random logs of up to 1,200 commands of every kind, valid and invalid. The copy
replayed each from the start and from every hundredth entry's snapshot, and matched every later snapshot. Three of those logs are in
`testdata`. A real cluster of the old release was killed just after a change that no node had seen; the change survived the upgrade.

## Later releases

A version number in each poll would not stop a process that talks only to nodes. It is in the connection's hello instead, so
every process refuses an outdated one, and the leader needs no table besides its open connections.
