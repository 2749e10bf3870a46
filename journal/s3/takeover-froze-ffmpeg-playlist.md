# A takeover froze the playlist at a stopping gateway

**Found by** a model tester.

**Symptom.** Other nodes paused for 1.5 s while a stopping gateway stored ffmpeg's backlog. Every later playlist was refused, and ffmpeg had exited with 0.

**Cause.** The whole backlog has the date of the stop. A coordinator that had been paused converted the arrival of the connection's own
earlier upload up to 1 s too late, which exceeds the margin of 600 ms. So that upload overtook all of its successors.

**Fix.** From cluster version 5, a record names the connection and request number of its last write, if that was an unawaited PUT or DELETE.
A later request of that connection skips the check, because it can undo only that write. Any other client's write clears or replaces the two fields.
The request number keeps a delayed attempt of an earlier upload from replacing its successor.

**Cost.** 2 bytes in each record with an arrival, and about 12 if ffmpeg wrote it.

**Tests.** `TestUploadAfterTakeoverFollowsOnlyItsOwnConnection` and `TestRequestsAreNumberedWithinTheirConnection`.

## What remains

- After a takeover, the error of the conversion still counts against a backlog if another connection wrote the key last.
- During one stop, 4 of 15 live DASH streams lost their final manifest and exited with 0. That is [fixed, except in the last segment](stop-closed-connection-of-dash-manifest.md).
- Very slow nodes froze a DASH manifest. That had [another cause](closed-window-discarded-dash-manifests.md).
