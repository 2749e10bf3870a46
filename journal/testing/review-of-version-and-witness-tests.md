# Second reading of the tests that cluster version 4 and the witnesses changed

A model that wrote none of these changes read their diffs.

| Tests | Verdict |
|---|---|
| Cases that served at cluster version 2 (simulation, retained predecessors, drain, comparison, restore gaps and versions) | Deleted with the behavior. |
| Moves and rebuild orders after a restore by an earlier release | Stricter: expected failures now require no move and a refused start. |
| `TestDroppedNodeIsRefusedAfterItsIDIsIssuedAgain` | Stricter than the expected failure. It omitted IDs that empty controllers issue; see below. |
| Policies on uploads without stored headers | Stricter: they require 403. |
| Proposals without a retained predecessor | Stricter on safety: 503 in place of a late write. Progress now needs a rebuild order, by design. The simulation orders one only after that error, and checks the same histories. |
| Self-copies, marker origins, sparse upload pages | As strict. One expected failure became an assertion. |
| `TestSlowLeaderWithSlowFollower` | Stricter: the earlier check could not fail. |
| `TestMoveToEmptiedDisksRecoversAfterPowerLoss` | As strict. It no longer matches the error's text, but requires the object after an abort. |
| Expected failures of rolled-back controllers | Stricter where inverted. `TestCatalogBelowTheChainOfHashesCountsAsBehind` asserts the same behavior as before. |
| Rollbacks of allowances and cluster time, `TestEpochWaitsForPermit` | As strict: only their setup changed. |
| Tests that now run at cluster version 3 | Weaker at version 4, where nothing required that a fork outlasts the leader and names its node, or that bucket IDs rise after its restore. `TestForkOutlastsTheLeader` restores that. |

## Defects found

| Trigger | Symptom | Fix |
|---|---|---|
| A node joins empty controllers, or `cluster init` runs again, before a restore | Its certificate was valid for the restored node with its ID. | Such nodes get nonces too. Refusing the restore would have invalidated no certificate. |
| Three of five witnesses are revoked at once, and the controllers restart | The leader waited for the revoked nodes. | A set that is too small to replace still drops them. |
| Half of the witnesses are down | Changes failed without a finding, and `status` advised `node remove`, which does not end that. | The finding `witnesses_down` |

Two simulations waited for the scheduler to move a discarded placement before its voters had reported. It no longer does, so they now script that move.
Each still fails without the check that it guards. They also require that the node's removal completes after the rebuild.
