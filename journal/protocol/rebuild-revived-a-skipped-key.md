# A rebuild revived a deleted key that recoveries had skipped

**Found** by a model tester, on five real nodes. Three disks were replaced in turn while a key was undecided. The rebuild reported `recent_changes`,
but revived an object whose DELETE an intact primary had checkpointed.

**Cause.** `proposeSurvivors` took the highest record of any voter. A [skipped key](../../docs/unchosen-proposals.md#skipped-keys) may have none above the checkpoint, so a handoff's void record won.

**Fix.** It ignores void records. The checkpoint of a voter that has lost the key voids none, because such a record may be the last copy.

**Rerun.** The GET after the rebuild returned 404.

**Test.** `TestRebuildDoesNotReviveAVoidRecordOfASkippedKey`.

## `status` did not ask for that rebuild

The key answered 503 with all nodes up, while `status` said that data was available.

**Cause.** It inspected quorums only while some replica was recovering. These had recovered without the key.

**Fix.** Heartbeats count such replicas. If they cost the quorum, `status` is critical and `partition show` marks them as `lost data`, as the rerun showed.
A replica that has since received the key counts as intact, so that `status` asks for no needless rebuild.

**Cost.** An optional field in heartbeats, which is absent before cluster version 3.

**Tests.** `lost_key_status_test.go`.
