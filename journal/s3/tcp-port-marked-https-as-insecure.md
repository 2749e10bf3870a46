# The TCP port of the example HAProxy marked HTTPS as insecure

**Found by** a model tester. With TLS at the gateways, a policy that denies plain HTTP refused every PUT through port 9080.

**Cause.** `send-proxy-v2-ssl` states that the client has no TLS whenever HAProxy has not ended it, and the gateway believes a trusted proxy.

**Fix.** The example uses `send-proxy-v2`, which states nothing, so the gateway's own connection decides.

**Cost.** An operator who ends TLS on that port must add `-ssl`, as a comment says. Otherwise such a policy refuses the requests.

**Test.** `TestPipelinedUploadsThroughTCPPortOutlastTheirClient`.
