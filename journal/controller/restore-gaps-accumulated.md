# Successive restores ran ahead of the clock's ring epoch

**Found by** a model tester, after [the epoch began to follow the clock](restore-of-newer-backup.md). It restored twice, removed a node, and forced a third restore
without the nodes' catalogs within 512 s. The epoch fell by 970, 62 of 64 GETs got 503, and `partition rebuild` refused every partition.

**Cause.** Each restore added 1,024 to the highest of the clock's epoch, the catalog's, and the backup's with its age. After an earlier restore the last two
already contained that gap, so a later restore from an older catalog stayed below them.

**Fix.** The epoch is the clock's plus 1,024, and nothing else, whenever that exceeds the catalog's epoch.

**Rejected.** Adding only 1 to a catalog's epoch that is ahead: with a late clock, that reissues the epochs of the lost controllers.

**Cost.** Within 512 s of an earlier restore, a restore skips fewer than 1,024 epochs: only the two per second that the scheduler can have issued.

**Limit.** The gaps still add up if the leader's clock has not passed the catalog's epoch, and in restores that stay below cluster version 3,
whose activation infers a range of 1,024 epochs.
[The disks now report such an epoch](epoch-from-disks.md).

**Tests.** `TestRestorePassesTheEpochsOfSuccessiveRestores` and `TestRestoreSkipsAFullGapWithALateClockOrBelowVersion3`.
