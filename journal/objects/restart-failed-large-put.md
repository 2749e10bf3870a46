# One restart failed a large PUT after its whole body

**Found by** a model tester.

**Symptom.** A holder stopped 8 s before the end of a 3,000 MiB PUT, and returned 5 s after it. The PUT got 503.

**Cause.** The gateway surveyed once, and then rebuilt one extent at a time within the 20 s of the commit.

**Fix.** It rebuilds four at a time, continues while it makes progress, and asks silent holders again every 5 s. The 20 s of the commit start afterwards.

**Cost.** If the holder stays down, the reply waits for the whole rebuild, which can exceed the read timeout of a client.

**Tests.** `TestPutOutlastsRebuildThatMakesProgress` and `TestPutCountsHolderThatReturnsDuringRebuild`.
