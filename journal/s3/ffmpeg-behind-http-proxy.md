# Behind HAProxy, ffmpeg's exit discards its last segments

**Found by** a model tester, without a fault. At full speed with `-http_persistent 1` through the example configuration, 32 to 34 of 120 segments and the final playlist were missing.
ffmpeg exited with 0. The README had advised that option for streams that reach several gateways.

**Cause.** HAProxy forwards one request at a time and relays each response, so the gateway [cannot withhold them](ffmpeg-exit-discarded-segments.md).
ffmpeg exits with unread input, and its kernel discards the uploads that it has not yet sent. They never reach a gateway.

| Attempt | Missing segments in three runs | Result |
|---|---|---|
| HAProxy adds `Connection: keep-alive` | 35, 33, 34 | No effect on the loss |
| `mode tcp` | 0, 0, 0 | Not enough. The example's host is in `trusted_proxies`, so any client could then forge `X-Forwarded-For` |

**Fix.** A second port of both examples passes connections on in TCP mode, with a header of the PROXY protocol, and selects their gateway by the client's address. A gateway believes that header only from
a trusted proxy. From any other peer it makes the address unknown, because a refusal would silently cost ffmpeg every upload.

The model tester's reproduction misses no segment through that port. HAProxy first selected it by `User-Agent`, which [aborted live streams](ffmpeg-live-stream-aborted-by-restart.md).

**HTTPS.** Without `-http_persistent 1`, 3 to 32 of 120 segments were missing if HAProxy ended TLS 1.3, with the earlier example too, and also with `no-tls-tickets`.
None was missing with TLS 1.2, or with a gateway that ended TLS itself. The likely cause is a session ticket that arrives after the handshake and is unread when ffmpeg closes.
The example now limits the version. `TestUploadOverHTTPSOfHAProxyOutlastsItsClient` follows that comment, and fails without the limit.

**Limit.** A proxy that relays responses still loses those uploads, and no gateway can prevent it: they are discarded on the client's host. A gateway of an earlier release refuses the header.

**Tests.** `TestPipelinedUploadsBehindHAProxyOutlastTheirClient` is expected to fail for the HTTP port. `TestPipelinedUploadsThroughTCPPortOutlastTheirClient`, `TestProxyProtocolNamesTheClientOfEachRequest` and `TestOnlyTrustedPeerNamesItsProxiedClient`.
