# A restore left a null version that a failback had fetched again

**Found by** a model tester.

**Symptom.** The old site had expired a null version, fetched it again in a failback, and expired it again. `trash restore` exited with 0, and left it in the trash.

**Cause.** The plan never took two null entries for one version. The first copy, which stays in the trash, has the later timestamp, and so displaced the second.

**Fix.** An imported null version makes the earlier entries with its digest outdated, as any other version does.

**Cost.** None.

**Test.** `TestRestoreReturnsNullVersionThatWasFetchedAgain`.
