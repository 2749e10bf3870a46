# A random nonce binds certificates and disks to their member

**Problem.** Two forced restores of one backup gave a new node or device the same ID with a probability of about 1 in 32,000. The earlier
certificate and disk were then valid for the later holder. There are 2^20 IDs, and the second restore knows nothing of the first.

| Option | Result |
|---|---|
| Wider, random IDs | Rejected. IDs index slices, and are in every ballot and ring. |
| A branch ID for each restore | Rejected. It misses a rollback of the controllers, which is no restore. |
| The public key in the catalog | Rejected. Each renewal would change the catalog, and disks have no key. |
| A nonce of 64 bits for each added member | Chosen. Existing members have 0, so nothing is migrated. |

The transport compares the nonce at each frame, because a dropped node may connect before its ID is issued again. A connection with a wrong
nonce is kept apart from those of the present holder. Otherwise it would replace them, since calls in both directions share a connection.

A renewal copies the nonce of the presented certificate. Taking it from the catalog would be wrong: a lagging controller admits the dropped
node as unknown, catches up, and then signs the nonce of its successor.

The offset by the backup's age remains only below cluster version 4. The fixed gaps stay, because stored ballots and receipts name bare IDs.

**Missed at first.** The scenarios' disk check opened added devices without their nonce, and failed.
