# A rebuild revived a deleted key that recoveries had skipped

**Found** by a model tester, on five real nodes. Three disks were replaced in turn while a key was undecided. The rebuild reported `recent_changes`,
but revived an object whose DELETE an intact primary had checkpointed.

**Cause.** `proposeSurvivors` took the highest record of any voter. A [skipped key](../docs/protocol.md#skipped-keys) may have none above the checkpoint, so a handoff's void record won.

**Fix.** It ignores void records. The checkpoint of a voter that has lost the key voids none, because such a record may be the last copy.

**Rerun.** The GET after the rebuild returned 404.

**Test.** `TestRebuildDoesNotReviveAVoidRecordOfASkippedKey`.
