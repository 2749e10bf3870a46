# Unread writes outlived a suspension, and short pauses were not summed

**Found by** a model, by reading, and then shown on real processes. A stop, an offset of the monotonic clock and a request that arrives at the resumption stood for the suspension.

**Symptom.** A PUT whose FIN never reached the gateway replaced a newer object: after a suspension of 30 s before it was read, and after two pauses of 15 s in a body of 9 MiB.

**Cause.** The kernel's idle time excludes a suspension, and the pause detector covered only single gaps of over 25 s after the request's head.
The response to an earlier pipelined request also reset the idle time.

**Fix.** A write expires once these add up to 25 s: the time from the client's last data to its start, the suspensions since its connection began to wait for it,
and all later pauses of over 2 s. A suspension also counts for connections that begin to wait up to 2 s after it, which covers the accept queue and pipelines.

**Limits.** A request that the network delivers later on a new connection looks new. So does any request if a hypervisor has stopped all clocks. Both have an unknown outcome for their client.

**Cost.** After a suspension of over 25 s, the writes of up to 2 s get 503, as does a write that is the next request of an idle connection. So does a write that waits for 25 s in a pipeline. Two more clock readings for each write.

**Tests.** `TestSuspensionExpiresUnreadRequest`, `TestRepeatedPausesExpireRequest`, `TestSuspensionAddsToIdleDuration`, `TestEarlierResponseDoesNotRenewPipelinedWrite`.
