# Review of the control path and the disk

## Problem

Random faults had stopped finding bugs, and directed scenarios had not. So a reader who wrote none of the code looked for scenarios
that lose or revive data, or in which `status`, `node progress` or `node can-stop` disagrees with the disks. The scope was move and
drain verification, health evidence, daemon takeover, device format 4, the controllers' log, forks and restores, breakers and time gaps.

## Findings

Each test failed before its fix.

| Pass | Scenario | Effect | Test |
|---|---|---|---|
| 1 | Recovery cuts the log below its synced position. The ring still holds freed records of the dropped frames. | The next start replayed them in place of acknowledged batches, and reported no loss. | `TestRecordsFromBeforeCutDoNotReplaceLaterFrames` |
| 1 | A crashed node starts just after a restore. The wait for witnesses counted from the election, and heartbeats are refused until the restore. | An old disk counted as intact until a peer's first heartbeat. | `TestStartAfterRestoreWaitsForWitnesses` |
| 1 | `verify` finds a missing copy while a move is verified. | The move's result replaced the refutation: `ok`. | `TestSurveyHoldsUntilAnEventThatMayCostACopy` |
| 1 | A primary returns, and the handoff with its copies loses its disk. | `can-stop` permitted four nodes, which left 7 fragments. | `TestCopyOnHandoffPermitsNoStopOnceItsPrimaryIsUp` |
| 1 | A heartbeat has reported a failed device, and the catalog does not yet. | `can-stop` counted the device as up. | `TestJudgeStop` |
| 1 | A daemon resumes with the counts that it last stored, which its substitute has cleared. | It took a checkpoint past a degraded object that no node counted. | `TestResumedDaemonStoresItsCountBeforeCheckpoint` |
| 2 | The controllers have forked or disagree. | `node progress` called a node safe from their old state. | `TestHaltedControllersCallNoNodeSafe` |
| 3 | The fixes above, and the checkpoints after device events | Nothing found. | |

Pass 1 also suspected that the daemon's work list hides recent writes during a move or an election. The checkpoints after device events
([health-evidence.md](../operations/health-evidence.md)) closed both before they were reproduced.

These were read without a finding: the scopes of move and drain verification, the carry-over of surveys, the assignment of substitutes,
the order of syncs in the write-ahead log and `raft.log`, both migrations, digests, group identity, the choice of a branch in a restore,
the breakers' arithmetic, and the order of time gaps and trash freezes.

## Three stated limits

All three need a majority of the controllers to lose state, which is outside the fault model. Each had a cheap way to become smaller.

| Limit | Options | Chosen, and what remains |
|---|---|---|
| A rollback within one revision renews an allowance. It cannot close a breaker, because a trip is a revision. It also set cluster time back, so a restarted node could stamp objects that the others took for old. | Halt as for a fork, but a node that missed a restore would halt the cluster again. Make each spent allowance a revision, which costs one for each batch. Repair the ledger when a node shows a later time. | The third. The step is a time gap, so even a wrong value shortens nothing. It fails if every node has restarted too. |
| Changes before the first poll are lost. | Refuse changes until most nodes have polled, which blocks the commands that bring nodes back. Wait for that, but at most 3 s. | The second, and only after a restart of all controllers. Changes while no informed node runs are still lost. |
| Empty controllers issue tokens to a revoked administrator. | Send revocations in polls, which an empty controller cannot check against a revoked node. Issue nothing once a node has offered a catalog. | The second. The time before all controllers run stays open, because a new controller needs a token. |

## Changed fault tests

| Test | Verdict |
|---|---|
| `TestPowerLossKeepsAcknowledgedEntriesAndIsNoCorruption` | Stricter for entries. The test that it replaced also covered votes, compaction and the real store's sync; `TestEveryChangeOfTheStoreIsSyncedBeforeItReturns` does again. |
| `TestRestoreUploadsAgainToNewLeader` | It had become a forced restore. It is unforced again, with running nodes. |
| `TestDescribeDrain` | It had lost three states under a reused name. They are back. |
| Storage crash, corruption and full-filesystem tests | As strict. They accept a reported loss where they accepted a refusal. After a crash they forbid one. |
| Those of the daemon, removals, transport, scenarios and process clusters | As strict. |
