# A repaired sector cut the log at the next start

**Found by** a model tester.

**Symptom.** One sector of the active segment was damaged on each of three nodes in turn. Each time `verify` found the copies, repair replaced them, and the health
returned to `ok`. After a clean restart all three devices logged `the log is cut`, and later objects were lost.

**Cause.** The unflushed log was the only durable form of the newest index entries, and the index was flushed only after a segment had ended.
Repair replaced the blobs of the sector, but not its frames. A start also needed the header of the last flushed frame.

**Fix.** The device flushes the index and empties the ring when a copy enters the quarantine, when a start meets a damaged frame, in each audit, every 5 minutes and in `Close`.
The last three also cover sectors that hold no live blob, which no read would find. The index stores a copy of the last frame's header. A start uses it unless an
intact frame spans that position, which shows the log of another history.

**What the flush in `Close` needed.** A clean start no longer replays anything, so it would have missed two things that it found before.
It now verifies the last flushed segment, and it reports a loss if that segment ends before the index does.

**Rejected.** Skipping a damaged frame during the replay gives a state that never existed. Flushing at every idle second multiplies the index's writes on a quiet device.

**Remaining exposure.** A sector that fails in the last 5 minutes of log before a crash still cuts that device's log. The device reports it, and it counts as one failure.

**Cost.** A stop writes up to 16 MiB of index for each device. A quiet device writes one small table every 5 minutes. The format version stays 5: earlier releases ignore
the new index key, and a copy that they leave outdated fails its checksum.

**Tests.** `TestFlushedLogSurvivesAnyBadBlock`, `TestCorruptCopyFlushesTheIndex`, `TestPowerLossAtEveryCallOfFlushingClose`, `TestSegmentThatEndsBeforeFlushedIndexIsReported`,
`TestOpenSuspectsBlobsInDamagedBlockOfLastFlushedSegment` and `TestIndexOfAnotherHistoryIsRefused`.
