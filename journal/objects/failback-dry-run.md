# A dry run canceled a failback in progress

**Found by** a model that reviewed the code.

**Symptom.** `replication failback --dry-run` ended the adoption of another command, and printed that nothing was changed.

**Cause.** Its plan started a comparison at the other site, which replaces the current run.

**Fix.** If the other site is adopting, the plan shows that run instead. A failback reads the other site again before its adoption, so a comparison in between does not fail it.

**Cost.** None. At any other time a dry run still starts a comparison, which writes no version and changes no role.

**Test.** `TestFailbackCommand`.
