# Behind nginx, pyarrow could not copy a large object

**Found by** a model tester, without a fault.

**Symptom.** Each copy of over 3 s timed out.

**Cause.** nginx buffers responses by default, so the spaces that keep a copy alive did not reach the client.

**Fix.** Such a response has `X-Accel-Buffering: no`.

**Test.** `TestDelayedRequests/cpp-keep-alive`. The tester's copy through nginx now succeeds.
