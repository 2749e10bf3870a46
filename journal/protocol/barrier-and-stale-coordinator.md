# A barrier replaces a coordinator that cannot persist the catalog

**Problem.** A model tester made one node's state directory fail. Bucket changes then got 503: that node answers with a stale catalog and keeps its
partitions for 5 s, and a change waits for its barrier for 3.65 s.

| Option | Result |
|---|---|
| Take over only from a coordinator that the leader has named as silent | Passed on real processes, but failed in the simulation. Nodes that needed a settlement failed the first pass, so no quorum was confirmed, and the leader never named anyone. |
| Also take over once the request is 500 ms old | Chosen. A takeover is always safe, and the delay spares a coordinator that is about to learn the revision. |

**Wrong guess.** The case with an unchosen write seemed to need a further fix. Its first test dropped the accepts of every node, so no coordinator could settle.

**Tests.** `TestBarrierReplacesIdleCoordinatorThatCannotPersistCatalog` and `TestBarrierReplacesCoordinatorThatCannotPersistCatalog`.
