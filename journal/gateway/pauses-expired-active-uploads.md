# Short pauses of a gateway expired uploads that were still running

**Found by** a model tester. Adding up the pauses of [abandoned requests](paused-gateway-committed-abandoned-requests.md) caused it.

**Symptom.** After ten pauses of 2.6 s, an upload whose client kept sending got 503, and a live ffmpeg recording was not stored.

**Cause.** The sum never fell, whatever the client sent afterwards.

**Fix.** The time for which the gateway then waits for more of the body offsets the pauses. A request that has expired stays expired.

**Test.** `TestWaitForActiveClientOffsetsPauses`. The tester's script now stores both uploads.
