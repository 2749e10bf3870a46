# A streamed upload was refused by the usage at its start

**Found by** a model tester. Space was freed 10 s before a recording of ffmpeg ended, but the recording got 403, which ffmpeg never reads.

**Cause.** The age of the cached usage was measured at the start of the request, also for the check at the end of a body of unknown size.

**Fix.** Each check measures it at the current time. **Cost:** such an upload can wait for one more read of the usage.

**Test.** `TestWaitsOfRequests/streamed-usage`.
