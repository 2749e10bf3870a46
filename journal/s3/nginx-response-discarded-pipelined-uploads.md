# Behind nginx, a live stream with `-http_persistent 1` lost its end

**Found by** a model tester, without a fault. About half of the live HLS encodings through port 9000 lost their last segment and final playlist, and ffmpeg exited with 0. The docs recommended that port for live streams.

**Cause.** At the end of its input, libx264 flushes its lookahead at once. ffmpeg then pipelines two segments and two playlists, and exits. nginx's first response makes the closed socket send a reset,
its next write fails, and it ends the connection with the remaining requests. [Earlier runs](nginx-dropped-uploads-after-close.md) had used `-c copy`, which flushes nothing.

**Fix.** The example nginx sends no response to such a PUT or DELETE, as [a gateway](ffmpeg-exit-discarded-segments.md) does. It ends the request with 499, and forwards it in a `post_action`.
In nginx's source, `ngx_http_send_header` returns early for a `post_action`, and `ngx_http_finalize_connection` keeps the connection. The access log has the gateway's status.
A request with `Expect`, `Via` or `X-Forwarded-For` still gets its response, because its client waits.

| Complete streams with `-http_persistent 1`, HLS and DASH | nginx 9000, before | After | HAProxy 9000 | 9080 of both |
|---|---|---|---|---|
| Live encoding | 4 of 8 | 8 of 8 | 8 of 8 | 16 of 16 |
| Faster than real time | 0 of 8 | 8 of 8 | 0 of 8 | 16 of 16 |
| Live, with a gateway paused for 4 s near the end | 0 of 8 | 8 of 8 | 5 of 8 | 16 of 16 |
| Live, through a restart with `shutdown_timeout` of 5 s | 4 of 4 | 4 of 4 | 4 of 4 | HLS 4 of 4. DASH exits with an error |

These used ffmpeg 8.1.2 and nginx 1.31.1. Fast HLS streams were also complete with nginx 1.22.1, and with HTTPS. The docs now recommend one setup for every speed: that option, and port 9080.

**Cost.** nginx does not document `post_action`. Another client that sends exactly ffmpeg's headers, and waits, gets no response.

## Failed attempts

| Attempt | Result |
|---|---|
| nginx refuses these uploads with a reset, since ffmpeg reads no status | ffmpeg exited with 0, with nothing stored, in all 40 HLS streams of one or two segments, and in 3 of 20 with 20 segments. That is a larger silent loss |
| HAProxy refuses them by `http-request reject` | The rule on `Connection: keep-alive` never matched. The result above also applies |
| HAProxy inspects the first request, and uses TCP mode | Fast and paused streams were complete, but a restart aborted both DASH streams. That is [the regression](ffmpeg-live-stream-aborted-by-restart.md) for which it was undone, and port 9080 offers the same |
| A Lua filter in HAProxy discards the responses of a second frontend in HTTP mode | No segment was lost, and restarts passed, but 3 of 4 fast DASH streams lacked their final manifest. That frontend probably drops buffered requests at the end of its input |

## What remains

| Loss | Expected failure |
|---|---|
| HAProxy's port 9000 relays responses, so a fast stream or a slow gateway loses the last uploads | `TestPipelinedUploadsBehindHAProxyOutlastTheirClient` |
| Without `-http_persistent 1`, a proxy reorders connections. One of 16 fast streams through port 9080 also ended with an earlier manifest | `TestWritesOnSeparateConnectionsKeepTheirOrderBehindNginx/playlist` |
| In HTTP mode, a DELETE overtakes the uploads that wait in the proxy. Of 60 segments at full speed, 59 remained | `TestWritesOnSeparateConnectionsKeepTheirOrderBehindNginx/segment` |

**Tests.** `TestPipelinedUploadsBehindNginxOutlastTheirClient` and `TestNginxOmitsOnlyResponsesToPipelinedWritesOfFFmpeg` fail without the fix.
`TestLiveStreamOutlastsDefaultRequestLimitOfNginx` read each response, which ffmpeg never does. It now counts the 1,001 uploads at the gateway.
