# A gateway without the controllers could not pass the creation of the cold ring

**Found by** a model tester, on real processes. A gateway was cut off from the controllers only, and a twelfth node joined. Its GET of a new object waited 20 s and got 503.

**Cause.** The controllers omitted every delta with a new ring from their history. Nodes fetched a snapshot, so they could pass neither that revision nor a later one to a peer.
Also, the read of a cold-class object failed locally on a catalog without the ring, and requested no revision.

**Fix.** The history keeps the cold ring's delta. Such a read requests the next revision from the primaries of the object, and waits up to 2 s.

**Cost.** Each follower receives the ring in one poll reply. A delta above 4 MiB still needs a snapshot, like any other of that size. So does the first ring,
because a new follower would otherwise replay the catalog from its first revision.

**Later.** [Writes fetch the ring too](cold-class-write-at-stale-gateway.md).

**Tests.** `TestColdRingReachesFollowersAsADelta` and `TestReadOfAnAnchoredBlobFetchesTheColdRing`.
