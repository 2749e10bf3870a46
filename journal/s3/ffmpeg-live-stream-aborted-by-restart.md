# Behind the example HAProxy, a rolling restart aborted a live stream

**Found by** a model tester, as a regression of [TCP mode for ffmpeg](ffmpeg-behind-http-proxy.md). With `-re -http_persistent 1`, one segment was lost when its gateway stopped, and ffmpeg then exited with `Broken pipe`.

**Cause.** The example passed every connection of ffmpeg on in TCP mode, so it ended with the gateway's. ffmpeg reads no `Connection: close`. In HTTP mode the proxy keeps the client's connection, and selects another gateway.

**Fix.** Port 9000 uses HTTP mode again, and TCP mode has a port of its own, as in nginx's example.

**Why one port cannot serve both.** A live stream needs a proxy that parses requests, to move them to another gateway. A fast writer needs one that sends it no byte, and HAProxy's HTTP mode relays each response
before it takes the next request. Both begin with the same request, so the proxy cannot select by that. A script in the proxy that discards responses was not tried.

**Cost.** A fast writer with `-http_persistent 1` on port 9000 loses its last segments, as before. It must use port 9080.

**Test.** `TestLiveStreamOutlastsTheConnectionToItsGateway`.
