# An earlier playlist replaced the final one, and an upload undid a DELETE

**Found by** a model, without a fault: see [the earlier attempts](ffmpeg-uploads-out-of-order.md). The order of arrival tolerates 600 ms, because a client waits at least 1 s for its response.
ffmpeg does not wait. Its two tests had passed only with a sleep of 1 s between the requests.

**Fix.** Two rules apply to a write whose client awaits no response.

1. Its gateway orders it against the other such writes of its key: by the kernel's times of receipt, and below their resolution by the order of the connections.
   It commits one at a time, and refuses one whose successor has reached its commit. So no queue builds up, which is what broke the earlier attempt.
2. The coordinator refuses it, without the 600 ms, if the key's latest arrival is a PUT or DELETE whose client waits. An edit does not count, so tagging a playlist discards none.

**Failed attempt.** The second rule was to have no margin. The kernel dates a receipt in ticks of up to 10 ms, so the same times can mean that the upload came just before
the other write, or just after its response. The upload now yields within 25 ms. The test of the playlists therefore uses a key that its setup has not just written.

**Cost.** An upload whose last byte follows another client's PUT or DELETE of its key by under 25 ms, plus the error of the clock, is discarded, and ffmpeg does not notice.
A superseded playlist adds no version.

**What remains.** Two uploads at different gateways within 600 ms. At full speed they are about a millisecond apart, which is below the error of their times,
and refusing the wrong one would lose the final playlist.
Exact times have since narrowed [this](ffmpeg-playlists-at-different-gateways.md) and [the 25 ms](ffmpeg-upload-after-another-write.md).

**Tests.** `TestUnawaitedWriteUndoesNoAwaitedReplacement`, and `TestDelayedRequests/late-ffmpeg-upload` and `reordered-ffmpeg-uploads` without their sleeps.
