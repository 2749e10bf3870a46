# Storage tests failed now and then

**Found.** By a model, when they failed under unrelated mutations. Both faults were in the tests.

| Test | Failures in 750 runs | Cause | Fix |
|---|---|---|---|
| `TestReadWithoutCachesSkipsPendingFramesAndWriteBuffer` | 32 | Compression can merge the ends of the random blob with adjacent bytes, so the test found nothing to damage | It damages the middle of the blob |
| `TestMissingFileAfterPowerLossIsReported` | 8 | With a full ring, the last frame went straight to its segment, where its loss [looks like a torn write](../../docs/storage.md#lost-data) | It frees a full ring before the last batch |

Afterwards each passed 2,400 runs on two processors.

## A read error now flushes the log

CI failed in `TestReadErrorAffectsOnlyItsBlob`, and so did 20 of 300 runs under the race detector. The test reads a blob while all segments are
unreadable, closes the device, and expected the next Open to fail. But a read error now starts a flush of the log, which raced with Close. After
that flush Open needs no frame, and it succeeded with every batch and no loss. The device was right.

The first guess, that compaction had removed the first segment, was wrong: both outcomes had the same files.

`TestUnreadableUnflushedLogFailsOpen` now requires the failure on a log that is certainly unflushed. The old test no longer opens the unreadable
log, and both check the contents once the errors have ended.

A first repair let the old test accept an Open without a loss, and failed 1 of 143 runs. The flush can also leave one unflushed frame in a segment of
one block. If that block is unreadable, Open [takes it for a bad sector](../storage/unreadable-short-segment.md) and reports a loss, as it must.

## Found by repeating each test

A model then repeated every test of `internal/` for 8 s under the race detector, on a loaded machine.

| Test | Cause | Fix |
|---|---|---|
| `TestSweepFreesRecordsThatCrashLeft` | Its injected ENOSPC could precede its last blob, which the device then rightly refused | It prepares that blob first |
| `TestVerifyIndexFindsCorruptTable` | A new segment started a flush, and the test indexed the empty file of that table | It keeps the segment size of the stored device |
| `TestCommitsAndSealsDoNotWriteToDiskOfSegments` | A write that the start had requested ran after the test had forbidden writes | It waits for that write |
