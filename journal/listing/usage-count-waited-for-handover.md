# One stopped node stalled every write under a quota

- **Found by** a model tester. With 300 buckets, PUTs took 3.5 s after a node's death, and 15 s without a controller leader. With 1,500 buckets they failed after 91 s.
- **Cause.** [The longer handover](listing-handover-after-connection-reset.md) made each new session wait 5 s for a silent primary. A quota check reads
  the usage of all of a tenant's buckets, 16 at a time, so those waits added up.
- **Fix.** A usage count waits only until each primary has handed over, or has failed a request while suspected. Pages wait as before.
- **Cost.** After a connection reset with a change of coordinator, a count can briefly lack the updates that the shard had not committed, as in the previous release.
- **Rejected.** Measuring the silence for each node still stalls writes for 5 s. Reusing an old estimate lets a quota lag without a bound.
- **Tests.** `TestUsageDoesNotWaitForUnreachablePrimary`, `TestUsageWaitsForHandoverOfReachablePrimary`.
