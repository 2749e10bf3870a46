# `removals log` omitted a drained node

**Found by:** A model tester.

**How it showed.** After a node was drained, its entries vanished from the log, which still called itself complete.

**Cause.** The query skipped drained nodes.

**Fix.** It asks every node, or names it as silent, until the node has been down for `removal-log-retention`.

**Test.** `TestRemovalLogNamesDrainedNodeThatIsSilent`.
