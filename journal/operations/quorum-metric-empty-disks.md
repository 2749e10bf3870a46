# The quorum alert was silent while the voters ran with empty disks

**Found by:** A model tester.

**How it showed.** Every partition answered 503, and `ringstore_cluster_partitions_without_quorum` was 0.

**Cause.** The metric counted only devices that are marked down.

**Fix.** It uses the test with which `status` selects partitions to inspect: a device that has ever lost data does not count while its node is recovering.
Cost: the metric can be above 0 during a simultaneous restart of three such nodes.

**Test.** `TestQuorumMetricCountsVotersWithEmptyDisks`.
