# `verify` told an observer that every partition was unreadable

**Found by** a model that [reviewed the observer](../testing/review-of-changed-tests-and-workers.md). The nodes refused each scan, and the command counted that as `unreadable_partitions`.

**Fix.** The command refuses an observer before it starts, as `locate` does.

**Cost.** None.

**Test.** `TestObserverReadsButChangesNothing`.
