# An overtaken write became current when the version above it was deleted

**Found by** a model tester. In a versioned bucket, a client deleted every version that it had learned of, and GET then returned a PUT that had timed out.

**Cause.** An overtaken write [succeeded directly before the next overwrite](overtaken-writes-wait.md). With versioning, that leaves a version whose ID no client knows.

**Fix.** Once a bucket has had versioning, an overtaken write gets `SlowDown` at once. The coordinator checks again when it applies a write that has waited,
because versioning may have been enabled meanwhile.

**Cost.** This changes a documented behavior: after a stall of over 600 ms, waiting clients of a busy versioned key must retry.
`TestOvertakenPutPrecedesNextOverwrite` asserted the noncurrent version. It now makes the same checks without versioning.

**Tests.** `TestOvertakenPutAddsNoVersion` and `TestOvertakenPutAddsNoVersionAfterVersioningIsEnabled`.
