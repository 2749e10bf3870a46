# An upload from ffmpeg's send buffer overtakes its own DELETE

**Open. Found by** a model tester, without a fault, on an overloaded host. With three HLS variants at full speed and `-http_persistent 1`, 2 to 66 of 348 deleted segments remained in 12 of 32 streams.

**Cause.** The upload is received after its DELETE, and commits first if the connection of the DELETEs lags. The gateway lets the DELETE through, but the coordinator refuses it as overtaken.

**Not attempted.** The gateway could date such a DELETE no earlier than the upload that was queued during it.

**Test.** `TestDelayedRequests/lagging-ffmpeg-delete` is an expected failure.
