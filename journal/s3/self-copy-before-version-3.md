# A copy within one key undid a write during an upgrade

**Found by** a model, by reading the limits of [the first fix](self-copy-undid-concurrent-write.md).

**Symptom.** With one upgraded node in a cluster of b0d198e, its copies undid 3 of 3 PUTs and 3 of 3 DELETEs.

**Cause.** The condition on the source needs cluster version 3.

**Fix.** Before that version, the gateway checks the condition itself after the transfer. If the source is current, it also sends the source's ETag as `If-Match`,
which b0d198e evaluates at the commit. It evaluates the client's own conditions against the source. A failure of its `If-Match` restarts the copy.
None of the six writes is now undone, and no request gets a 5xx.

**Cost.** One more read for each such copy at cluster version 2.

**Open.** A change between that read and the commit is missed if it keeps the ETag, or if the source is noncurrent.
`TestSelfCopyKeepsChangeWithEqualETagAtBaseClusterVersion` is expected to fail. No complete fix is possible: a coordinator of b0d198e compares nothing but the current ETag,
and a gateway of b0d198e sends the same command for a copy as for a PUT. Refusing these copies would fail ordinary requests during an upgrade.

**Tests.** The other tests of `self_copy_limits_test.go` whose names end with `AtBaseClusterVersion`.
