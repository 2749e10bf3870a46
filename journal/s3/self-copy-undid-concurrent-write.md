# A copy onto its source undid a concurrent write

**Found by** two model testers independently, without a fault.

**Symptom.** A PUT or DELETE was acknowledged and read while CopyObject changed the key's metadata. Then the old bytes were back.

**Cause.** The copy read its source once, and committed without a condition.

**Fix.** A copy within one key names the exact version that it read, and the `Machine` refuses it unless the request still selects that version, with
the same tags if it copies them. That includes a source named as `null`. The gateway then starts again, so the result is that of a copy that came second.
A condition on the ETag was rejected, because a new version with equal bytes and other metadata would pass it. The condition is sent from cluster version 3.

**Limits.** A multipart copy consists of separate requests.
Later fixes cover [a source in a page](self-copy-of-deleted-paged-version.md) and [cluster version 2](self-copy-before-version-3.md).

**Cost.** Up to three transfers, and then 503 `SlowDown`.

**Test.** `TestSelfCopyKeepsConcurrentWrite`.
