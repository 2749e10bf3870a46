# An earlier release could receive a catalog of cluster version 3

**Found.** A model, by reading. It was not shown on real processes.

**Cause.** A caller's version was checked only when its request arrived. An ordinary rolling upgrade is safe, because no field of version 3 is set
before the activation, which waits for every node. But a b0d198e node that connects between the leader's check and the commit had its poll answered with the
activating revision. It would rewrite `catalog.log` without the fields that it does not know, and keep that catalog after its upgrade.

**Fix.** Polls, snapshot downloads and deltas from peers check the caller's version again before the reply.

**Test.** `TestCatalogRequestThatAnActivationOvertakesIsRefused`.
