# Two storage tests failed now and then

**Found.** By a model, when they failed under unrelated mutations. Both faults were in the tests.

| Test | Failures in 750 runs | Cause | Fix |
|---|---|---|---|
| `TestReadWithoutCachesSkipsPendingFramesAndWriteBuffer` | 32 | Compression can merge the ends of the random blob with adjacent bytes, so the test found nothing to damage | It damages the middle of the blob |
| `TestMissingFileAfterPowerLossIsReported` | 8 | With a full ring, the last frame went straight to its segment, where its loss [looks like a torn write](../../docs/storage.md#lost-data) | It frees a full ring before the last batch |

Afterwards each passed 2,400 runs on two processors.
