# A failback made the new primary's expiries unrestorable

**Found by** a model tester.

**Symptom.** After a failover, a wrong rule removed versions and their markers. After the failback, `trash restore` at the old site returned none of them, and exited with 0. The fourth release did.

**Cause.** Becoming the replica started a backfill, which overtook the backlog and repeated its expiries. Only the queue's message proves that a version was the latest write.

**Fix.** The old site follows the backlog during a comparison, and starts its backfill afterwards.

**Cost.** A failback that fails in that step leaves no backfill running until it is repeated. An expiry that a backfill repeats, as after a gap or by hand during a backlog, still needs `--undelete`.

**Test.** `TestFailbackCommand`.
