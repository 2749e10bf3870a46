# A long copy's response lacked its source version and encryption

**Found by** a model, by reading. The docs called it a limit. A client that checks the echo of its customer key, or records which version it has copied, got nothing from a copy of over 20 s.

**Cause.** The response starts before the result is known, and only the version ID was reserved.

**Fix.** The early headers state the encryption that the request or its upload selects, and the source version that the copy has opened or found when it was admitted.
If the copy then opens another version, it ends with `SlowDown` before it stores anything.

**Not fixed.** `x-amz-expiration` depends on the date of the commit, so it stays absent. HEAD returns it.

**Cost.** A long part copy reads its upload once more. A copy that waits for memory fails if its source is overwritten meanwhile, and the SDKs repeat it.

**Tests.** `TestDelayedRequests/long-copy-headers` and `TestDelayedRequests/long-copy-source`.
