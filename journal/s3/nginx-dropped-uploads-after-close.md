# The example nginx dropped the uploads that ffmpeg had closed

**Found by** a model developer, while testing [a stop with live DASH streams](stop-closed-connection-of-dash-manifest.md). It needs no fault.

**Symptom.** Streams of three segments went through port 9000 in real time, and every ffmpeg exited with 0.

| Complete streams of 12 | Before | After |
|---|---|---|
| DASH | 3 | 12 |
| HLS | 1 | 12 |
| DASH with `-http_persistent 1` | 10 | 12 |
| HLS with `-http_persistent 1` | 11 | 12 |

**Cause.** ffmpeg closes its connection without waiting for the response. nginx takes that for an abort, and drops the request if it has not yet forwarded it. The example HAProxy lost nothing.

**Fix.** The example sets `proxy_ignore_client_abort` for ffmpeg's `User-Agent`. Other clients keep the default, so that a gateway still sees their close and cancels their write.

**Limit.** A stream that is faster than real time still needs port 9080. On port 9000, all 8 such streams with `-http_persistent 1` [lost segments](ffmpeg-behind-http-proxy.md).
Without that option none did, but 2 of 8 ended with an earlier playlist. nginx spreads the requests over connections, which probably reordered them.

**Tests.** `TestNginxForwardsUploadsOfFFmpegAfterItsClose` and `TestNginxForwardsCloseOfOtherClients`.
