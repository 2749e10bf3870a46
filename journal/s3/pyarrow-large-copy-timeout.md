# pyarrow timed out on a large copy, and every attempt was committed

**Found by** a model tester, who copied 1.5 GiB with pyarrow's defaults.

**Symptom.** `copy_file` failed after three attempts. All three became versions, one of them after a later DELETE.

**Cause.** The AWS SDK for C++ ends a request after 3 s below 1 byte/s, and the gateway was silent for 20 s. A copy also committed after its client had left.

**Fix.** An [abandoned](../gateway/paused-gateway-committed-abandoned-requests.md) copy does not commit. For that SDK's `User-Agent`, the response starts after 1.5 s and
gets a space every 200 ms. Doing so for all clients was rejected: their copies of 1.5 to 20 s would lose the version ID header and the error status.

**Cost.** That SDK gets no `x-amz-version-id` for a copy of over 1.5 s. An abandoned copy still transfers its bytes, which are then collected.

**Tests.** `TestCppKeepAliveRepeatsDuringWork`, `TestDelayedRequests/cpp-keep-alive` and `/closed-connection`.
