# The DELETEs of ffmpeg had no effect

**Found by** a model tester. A live stream with a sliding window kept every segment.

**Cause.** ffmpeg closes the connection after a DELETE too, and only its PUT was exempt from the cancellation of abandoned writes.

**Fix.** The exemption covers DELETE. The order of arrival still keeps a late one from undoing a later write. **Cost:** none.

**Test.** `TestWaitsOfRequests/ffmpeg-delete`.
