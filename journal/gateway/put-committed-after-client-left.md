# A PUT that waited for admission committed after its client had left

**Found by** a model's reading of the code, and reproduced by a model tester without a fault.

**Symptom.** Slow uploads held the gateway's memory. A PUT timed out, and 14 s later replaced a newer write of the same client.

**Cause.** Its body was in the socket's buffer, and nothing checked the connection after the wait.

**Fix, cost and test.** The check of [abandoned requests](paused-gateway-committed-abandoned-requests.md) follows every wait in the gateway. `TestDelayedRequests/closed-connection` shows it.
