# Status derives what a layout survives from its device lists

**Problem.** With two zones, `status` said "data is safe", although the loss of one zone loses objects.

| Option | Result |
|---|---|
| Count the zones and their nodes | Wrong during the moves after a third zone joins, and while its nodes await approval. |
| **Count each zone's positions in every current list** | Chosen. It is one more pass over the rings. |
| Lower the health to `attention` | Every runbook waits for `ok`, so a cluster with two racks could never restart. |

The health stays `ok`. The first line, the row `Layout` and the note `zones_required` name what the layout does not survive.
The verdict covers objects with all their copies. A recent cold write may have 10 fragments, and then survives only two nodes.
