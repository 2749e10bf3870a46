# A resumed gateway committed requests that their clients had abandoned

**Found by** a model tester, who stopped a node for 70 s while a client timed out, repeated its requests elsewhere, and went on.

**Symptom.** After the node resumed, the old requests undid later PUTs, DELETEs, a legal hold and the deletion of a lifecycle rule.

**Cause.** The kernel had buffered each request and its FIN. Nothing looked at the connection, and only the 15 minutes of clock skew bounded a request's age.

**Fix.** Before each attempt of a write or bucket change, the gateway reads `TCP_INFO`. It refuses if the client has closed the connection, or if that has
carried no data for 25 s. A deadline from `x-amz-date` was rejected, because it breaks presigned URLs and the permitted skew.
A half-close counts as a close, as it does in Go's `net/http`. The update that counts a committed part is exempt.

**Limits.** A client that leaves after the check cannot stop the attempt in flight, which may start at the coordinator for up to 20 s.

**Cost.** Two system calls for each write. A client that half-closes before the response cannot write.

**Tests.** `TestDelayedRequests/closed-connection` and `/expired-request`.
