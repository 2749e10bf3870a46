# Rolled-back controllers acknowledged changes

**Found.** A model tester paused all nodes, reverted all controllers and created a tenant. The restore that followed lost it.

**Cause.** Restarted controllers waited only 3 s for the nodes, which alone can show a rollback.

**Fix.** Changes are refused until most nodes have shown the catalog, or the silent ones hold no quorum. Membership changes and rebuild
orders recover from a loss of most nodes, so they need only one. Pauses and joins need none.

**Still open.** If every running node has missed the lost changes too, the controllers see exactly what they see after a loss of the other nodes.
Refusing then would make that loss unrecoverable (`TestRolledBackControllersWithOnlyAnOutdatedNode`).

No rule can fix that. In history A, the controllers are copied at revision R, commit R+1 while node N is down, and are reverted; only N is then started.
In history B, everything stops at R, and all nodes but N are destroyed. Every disk and message that the controllers can read is the same in both. B needs
the removal of the lost nodes and a rebuild order, so a rule that accepts them there also accepts them in A. Only the operator can tell the two apart.

**Cost.** After a restart of all controllers, buckets, keys and settings cannot change while most nodes are down, nor the membership while all are.

**Tests.** `TestRolledBackControllersAcceptNoRecoveryWithoutNodes`, `TestRestartedControllersAcknowledgeNoChangeWithoutNodes`. `TestRolledBackControllersRefuseChangesUntilRestored` relied on
the bug to advance the forked revision, and now does so with pauses.
