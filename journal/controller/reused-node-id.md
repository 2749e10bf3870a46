# A forced restore issued a node ID again

**Found.** A model tester joined and revoked a node after a backup, and forced a restore without the nodes' catalogs. The next node got the same ID,
and the revoked host displaced it.

**Cause.** The next ID was the length of the list of nodes.

**Fix.** From cluster version 3, such a restore skips 1,024 node IDs. The floor is in the catalog, because `node add` chooses IDs before it asks the controllers.

A second forced restore of the same backup repeated the IDs of the first. So both floors now also rise by 4 for each second of the backup's age, modulo
1/32 of the unused IDs, which is a period of 2.3 hours. On real processes, two restores 8 s apart gave the node IDs 1179 and 1213.

**Cost.** Slices that node and device IDs index grow by up to 37,000 entries for each such restore.

**Open until [nonces](member-nonces.md).** The ranges of two restores overlap with a probability of about 1 in 32,000 for each added member (`TestMemberIDsOfForcedRestoresWrapAround`).
The second restore has only the backup and a clock, and there are 2^20 IDs, so no choice of IDs excludes that. It would take a random identity
in every node certificate and device directory, which released clusters lack.

**Failed attempt.** Without the modulo, two restores never overlapped, but the IDs ran out. A backup of 400 days gave `node_id=138241030`, and 40 successive
restores of backups of 2 hours also passed the limit of 2^20, after which no node could join. A slower rate makes restores that are close in time collide for certain.

**Tests.** `TestForcedRestoreSkipsTheIDsOfDroppedDevices`, `TestTwoForcedRestoresOfOneBackupIssueDifferentNodeIDs`, `TestSuccessiveForcedRestoresLeaveMemberIDs`.
