# The ID gaps of confirmed restores accumulated

**Found.** A model tester ran three confirmed restores, created a bucket after each, and then forced a restore of the first backup.
`bucket dropped` listed one of the three buckets, and `verify` could read no partition.

**Cause.** Each restore added [2^44](random-ids-above-restore-gap.md) to the highest tenant and bucket IDs. The forced one added it once to those of the backup,
so the later buckets were above `LastDroppedBucket`. Their IDs and those of the tenants could be issued again, if a random step hit one.
A restore also ignored the `LastDroppedBucket` of the nodes' catalog.

**Fix.** A confirmed restore adds only 2^28 to the IDs of the nodes' catalog. It adds only the age term to a backup that follows a restore, if the clock gives that backup an age and the nodes' catalog has its lineage. A tester showed that the gap is needed otherwise.
The age term grows by 2^28 in a second, and a restore takes four, so a later restore passes them all. Every restore passes `LastDroppedBucket`.
The leader computes this before the append, so no transition changes. Confirmed restores add no gap to node and device IDs, and nonces distinguish those.

**Cost.** If the controllers and all state directories roll back past a forced restore, a confirmed restore of a backup from after an earlier one can stay below its IDs.

**Remainder.** The gaps still accumulate over forced restores of different backups or catalogs, confirmed ones by earlier releases, and those whose clock precedes the backup. The second restore of one backup has another lineage, and adds the gap too. Without `time step`, each restore of a renewed backup also counts all earlier outages again.
The age term covers one such gap after 19 hours. The disks now [report their highest bucket ID](bucket-ids-from-disks.md).

**Rejected.** Adding 2^28 to a renewed backup too, which still accumulates. IDs from the absolute clock, like epochs: at this rate every restore would give IDs above 2^53.

**Tests.** `TestForcedRestorePassesTheIDsOfEarlierRestores`, `TestConfirmedRestorePassesTheIDsOfAForcedOneInAnotherLineage`, `TestRestoreWithoutBackupAgeSkipsManyIDSteps`, `TestRestoreIssuesNoDroppedBucketID`.
