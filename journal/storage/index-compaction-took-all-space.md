# An index compaction took all free space

**Found by** a model tester, who filled filesystems of 300 MiB and 1 GiB with small objects. Deletes and writes then failed for good, and reads after a restart.

**Cause.** A compaction that did not fit waited, kept its partial output, and took each byte that the reserve file released. Nothing left space for it. After all objects were deleted, no write arrived that
would have made Pebble compact the deletions. A full `index_directory` did not stop writes reliably, because the reserve file of the other filesystem counted as its free space.

**Fix.** Free space now has one order, in which each class stops before it takes what the next one needs: ordinary writes, index compactions, deletes, elections, starts. `indexspace.go` holds the index's part.

- Ordinary writes leave twice the size of the index, at most 2 GiB, in addition to the reserve.
- Deletes that have used half of that are refused while a compaction runs. Within 2 GiB of the limit, compactions are not paced.
- A compaction that reaches the last quarter of the reserve gets `pebble.ErrCancelledCompaction`, so Pebble removes its output. The scheduler pauses before it repeats it.
- A full device flushes and compacts its deletions, one table of the last level at a time.

**Failed attempts.** With a headroom of one index and no limit on deletes, the tester's script still failed in one of three runs. A trace showed that deletes enlarged the index by half,
and that a paced compaction waited 15 s for the disk while level 0 grew to 89 MiB.

The reclamation first waited for deletions of 1/256 of the index's bytes. Under load the test found 8 KB of deletions that covered all of 3.4 MB, so it now counts entries.

**Cost.** A device holds up to 2 GiB less. An index below 1 GiB can take only a third of the space that blobs and the reserve leave. Near that limit a running compaction makes the device count as full for a moment.

**Limit.** A device that an earlier release has filled beyond the new limit may need a larger filesystem before its compaction fits.

**Tests.** `TestIndexCompactionThatDoesNotFitReturnsItsSpace`, `TestDeletesLeaveSpaceOfRunningIndexCompaction`, `TestIndexCompactionIsUrgentOnSmallFilesystem` and
`TestWritesResumeAfterIndexHasFilledFilesystem`. An early version of the first passed without the fix, because the reserve file paid for all its commits.

**Later.** The refused deletes now [wait at their gateway](deletes-refused-during-index-compaction.md).
