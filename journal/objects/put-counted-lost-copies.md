# A PUT counted copies on nodes that had died during its upload

**Found by** a model tester, who destroyed nodes while a client slowly sent 48 MiB.

**Symptom.** The PUT got 200 with one replica of its first extents. In a cold bucket it replaced a readable object with one of 7 fragments.

**Cause.** The gateway kept each extent's receipts from the time of its transfer. The coordinator rejected a receipt only if its device had left the list or started again.

**Fix.** `blob.Client.RefreshReceipts` has the holders confirm old receipts, and replaces missing copies. `register.Client.Commit` calls it before each attempt
and before it returns, so it covers parts, copies, manifests and pages, and dead, offline and stopped devices alike. Excluding the devices that are marked
down was rejected: the mark comes late, and never without controllers.

The first version refused a buffered PUT whose blob had been collected during a stall, which `TestColdPutStallsBeforeItsCommit` showed. Such a body is now uploaded again.

**Limits.** No protocol notices a death after the holder's last message; that window is now about 500 ms. The replicas of a small hot blob are the votes of its record,
which one round collects, and are [confirmed separately](small-put-counted-lost-replicas.md).

**Cost.** One more round of 3 or 12 requests for a blob of several extents, and up to two for a write that takes over 500 ms. After the loss of a holder, the PUT
waits for the new copies, and gets 503 `SlowDown` if they take over 20 s.

**Tests.** `internal/domain/object/lost_copies_test.go`.
