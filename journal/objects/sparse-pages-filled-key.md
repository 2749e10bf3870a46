# Sparse pages made a key refuse writes

**Found by** a model tester, without a fault.

**Symptom.** A key whose old versions were thinned out refused every PUT with 292 versions. Concurrent clients reached the limit of open uploads at 1,100, not 1,500.

**Cause.** A key has at most 256 pages, and only the newest one was ever extended. Deletions, and spills after conflicts, left the others nearly empty.

**Fix.** From 192 pages on, each spill first merges the smallest two adjacent pages, if they hold under 256 KiB. A key that is already at its limit recovers with
its next write. Pages of uploads need a new field in their command, and so cluster version 3.

**Cost.** One more page write for each spill of such a key.

**Tests.** `TestSparseVersionPagesAreMerged` and `TestSparseUploadPagesAreMerged`.
