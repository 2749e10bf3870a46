# A DeleteBucket of over 25 s never succeeded

**Found by** a model tester.

**Symptom.** Each attempt got 503 `SlowDown` after the whole emptiness check, although its client still waited.

**Cause.** The age limit of a request measured only the silence of its connection, which includes the gateway's own work.

**Fix.** DeleteBucket, POST requests and large uploads expire only if they have waited that long before their start, or if the process was [paused](pause-during-body.md).

**Cost.** Such a request can commit after 25 s if its client has left and the close has not reached the gateway.

**Tests.** `TestDelayedRequests/long-work`.
