# A gateway that had missed the cold ring refused a cold bucket

**Found by** a model, which read the code after the [same mistake for storage classes](cold-class-write-at-stale-gateway.md). It was not run on real processes.

**Cause.** CreateBucket took the absence of the ring from the gateway's cached catalog, and answered 400 `InvalidLocationConstraint`, which no SDK retries.

**Fix.** The gateway first refreshes its catalog, as it does for an absent bucket. Without controllers it answers 503.

**Cost.** One query of the controllers for each such request in a cluster without a cold ring.

**Test.** `TestColdStorageClasses`, in `checkColdCreationAtRinglessGateway`.
