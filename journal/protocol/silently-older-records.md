# A replica with a silently older record was not outvoted

**Found by** a model's reading of the journal. It takes a fault outside the fault model, and was shown only in the simulation.

**Symptom.** With one primary's checkpointed record replaced by an older one, a read returned the older one. The weekly comparison skipped a partition that
was moving or lacked a primary in its slot, and did not see different values under one version.

**Cause.** Only [one replica read an uncached record](../performance/uncached-reads.md). The comparison had no retry, and compared only versions.

**Fix.** Every probed voter reads its record again. The comparison repeats until it succeeds, covers slots that a pause has skipped, and compares values, of which the majority wins.

**Cost.** An uncached GET takes about 3.5 disk reads instead of 1.9, which halved the disk-bound rate in the earlier measurement. It was not measured again.

**Limit.** A read does not compare values, so those rely on the comparison. [Writes](write-on-older-record.md) and
[overdue comparisons](../repair/overdue-comparisons.md) have their own entries.

**Tests.** `TestReadOutvotesSilentlyOlderRecord`, `TestComparisonRestoresContentsOfMajority` and `TestComparisonFollowsOutageInItsSlot`.
