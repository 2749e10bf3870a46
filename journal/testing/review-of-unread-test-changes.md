# Second reading of twelve changes, and of seven weakened tests

A model that wrote none of these changes read their diffs. Its own corrections, in the last columns, have had no second reader.

## Changes without a second reader

| Commit | Change | Verdict | Correction |
|---|---|---|---|
| `e4ff6027` | `checkBackup` repeats the restore | **Weaker**: it repeated after any error | Only after "nodes have not reported their catalog" |
| `bab6e0c6` | The reads of `TestWritePipelinedBehindLongDownload` restart their schedule at the fault | As strict: limits and answers are the same, and the order that the test names is now certain. Two tests were added | |
| `29792a86` | The DELETE after an ended retention is repeated for 20 s | Acceptable. Only `AccessDenied` is repeated, and a lock ends by cluster time, which lags. The three locked versions are checked later, which is stricter | |
| `33e6db56` | `TestDeletesOfFutureVersionsLeaveReplicationIntact` waits before its write | **Narrower**: the write no longer met undelivered deletes | It runs both orders, and both pass |
| `8974e859` | The object of `TestRebuildLosesItsSources` is 24 MiB larger | As strict. The test fails unless every cut happens | |
| `9f58aa2d` | Tests of the confirmation round force that round | As strict, with the exceptions below | |
| `90182fc3` | The oracle accepts a dropped bucket | As strict. It dereferenced nil before, and now applies its usual checks to that bucket | |
| `e88cf868` | `--devices` was withdrawn from `paused-transition` | **Weaker**: it removed a case that had failed | An earlier change had restored the flag; see below |
| `8a5918a3` | Three expected failures | Only additions. All three are assertions now; the one on an expiry marker requires a reported conflict | |
| `8cc69d49` | `TestReadErrorAffectsOnlyItsBlob` accepts a successful Open | As strict: only with every batch and no loss, and a new test requires the failure on an unflushed log | |
| `095c353f` | Three races of storage tests | As strict: only the setup changes | |
| `ec9d81aa` | A moved leader counts as working only at its listed address | Stricter. No caller of `inspectControllers` needs the leader in `WorkingIDs`, and a leader that has not moved dials nothing | |

In `9f58aa2d`, two of three removed mutation rows moved to another table, and `unchanged-record-is-confirmed` replaces `confirm-ballot`.
`TestWriteUnderCatalogLeaseOfStoppedClock` lost its case with a barrier, which `bab6e0c6` restored. That case, and the usual path of
`TestRoundThatNeedsRecoveringVoterEndsEarly`, expect an unknown outcome in place of a refusal, because the Accept has been sent. That is a cost of the change.

## Tests that had become weaker

| Test | Verdict | Correction |
|---|---|---|
| `scripts/test-release` used one connection | Weaker | It uses 64 again. That load passed 40 runs under disk freezes of up to 2 s, and 100 runs on two contended cores. A pause of one node for over 600 ms within its one second could still fail it |
| `TestFaultOfOneNodeCausesNoLastingWait` required the slow listing | It hid a known issue | An expected failure again, and listed. A shorter wait gave [stale listings](../listing/listing-handover.md) on a healthy cluster. A second holder of each update would remove the wait, and was not built |
| The two ffmpeg tests slept for 1 s | The sleeps were already gone | |
| The row `deferred-write-needs-prompt-overwrite` was removed as subsumed | **It is not.** Without that guard, two overtaken writes of one key make their coordinator loop | The row is back, and `TestTwoOvertakenPutsPrecedeOneOverwrite` catches it |
| `hostmemory` lost its case of an open record | Weaker: `RemoveRecords` still has that guard | `TestRemoveRecordsKeepsOpenRecord`, and a mutation row |
| The crash sweeps of `internal/storage` close without a flush | They keep their replays, but missed the usual Close | `crash_close_test.go` repeats the workload's end and the recovery with that Close. It found no bug |
| The handshake test took its version byte from the product | Weaker | It is a literal again |
| `TestOvertakenPutPrecedesNextOverwrite` is unversioned | Justified: a versioned bucket now refuses that write, which `TestOvertakenPutAddsNoVersion` requires | It counts the versions again |
| `paused-transition` restarts the daemons before the collection | Justified. That happens only with several devices for each node, where its delay of each plan adds up, and after the check of every object. The default case, which CI runs, requires that the resumed daemons collect | |
