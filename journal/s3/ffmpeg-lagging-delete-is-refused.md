# An upload from ffmpeg's send buffer overtakes its own DELETE

**Found by** a model tester, without a fault, on an overloaded host. With three HLS variants at full speed and `-http_persistent 1`, 2 to 66 of 348 deleted segments remained in 12 of 32 streams.

**Cause.** The upload is received after its DELETE, and commits first if the connection of the DELETEs lags. The gateway lets the DELETE through, but the coordinator refuses it as overtaken.

**Fix.** A request that the gateway has ordered after another is dated no earlier than that one. This also covers a final playlist that follows a long one after a stall.

**Test.** `TestDelayedRequests/lagging-ffmpeg-delete`.
