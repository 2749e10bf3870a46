# Undecided keys blocked a merge of many uncertain keys

**Found** by a model, by reading. In a Go test, a coordinator crashed with 1,100 proposals, of which 12 were undecided after its return. Reads of other keys then failed.
It was not run on real processes.

**Cause.** From 1,024 uncertain keys, a merge resolves them itself. It never ended if each batch had an undecided key, and a settlement waits for the merge.

**Fix.** Such keys stay uncertain, as they do in a smaller merge.

**Cost.** The coordinator keeps them in memory beyond that limit.

**Test.** `TestUndecidedKeysDoNotBlockAMergeOfManyUncertainKeys`.
