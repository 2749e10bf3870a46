# Behind HAProxy, ffmpeg's exit discards its last segments

**Open. Found by** a model tester, without a fault. At full speed with `-http_persistent 1` through the example configuration, 32 to 34 of 120 segments and the final playlist were missing.
ffmpeg exited with 0. The README had advised that option for streams that reach several gateways.

**Cause.** HAProxy forwards one request at a time and relays each response, so the gateway [cannot withhold them](ffmpeg-exit-discarded-segments.md).
ffmpeg exits with unread input, and its kernel discards the uploads that it has not yet sent. They never reach a gateway.

| Attempt | Missing segments in three runs | Result |
|---|---|---|
| HAProxy adds `Connection: keep-alive` | 35, 33, 34 | No effect on the loss |
| `mode tcp` | 0, 0, 0 | Not adopted. The example's host is in `trusted_proxies`, so any client could then forge `X-Forwarded-For` |

The docs now advise a direct connection to one gateway. nginx was not tried.

**Test.** `TestPipelinedUploadsBehindHAProxyOutlastTheirClient` is an expected failure.
