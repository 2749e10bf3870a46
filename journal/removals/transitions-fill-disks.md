# Transitions filled all disks if one was full

A model tester found it on real processes. With 12 nodes and one full disk, a transition rule changed no class, filled the other disks within seconds, and PUTs
got 503.

**Cause.** A copy met the write rule with 10 fragments, but its commit needs 12. The planner counted a full device as usable, kept each copy for 10 retries, and
went on to copy other versions.

**Fix.** The planner, and the copy before each part, ask the devices of the cold partition for their space. Twelve must keep 5% free after the fragments. That
is below the threshold of disk pressure, so transitions still free a cluster under pressure. A transition that lacks space later is discarded at once. Its
copies are abandoned like failed writes, unless a commit had an unknown outcome or they are over 64. Those take the blob fence and the trash, as before.

**Cost.** One more round of requests for each part, and for each page of the scan. The check begins with cluster version 5. Concurrent copies reserve nothing,
so together they can overshoot the 5%.

**Tests.** `TestTransitionWaitsForSpaceOnTwelveDevices`, `TestCopiesOfTransitionAreFreedIfDevicesFillMeanwhile`,
`TestCopiesOfTransitionWithUnknownOutcomeAreNotAbandoned`.
