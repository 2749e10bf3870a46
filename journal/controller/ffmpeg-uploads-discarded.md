# Every upload by ffmpeg was discarded

**Found by** a model tester, without a fault. The fix of [abandoned requests](../gateway/paused-gateway-committed-abandoned-requests.md) caused it.

**Symptom.** `ffmpeg -method PUT` exited with 0, and 0 of 16 objects were stored. The second release stores all 16.

**Cause.** libavformat closes the connection after its last chunk and never reads the response. The gateway took that for a client that had given up.

**Fix.** A close does not cancel a PUT whose `User-Agent` begins with `Lavf/`. The limit of 25 s still applies to it.
The time between the last byte and the FIN was rejected as the criterion: after a network outage, the request and the FIN of a client that has timed out also arrive together.

**Limits.** Other programs that never read the response, and ffmpeg with another `-user_agent`, cannot write.

**Test.** `TestDelayedRequests/ffmpeg-upload`. The tester's script now stores 16 of 16.

**Open.** Such uploads [can take effect out of order](../s3/ffmpeg-uploads-out-of-order.md).
