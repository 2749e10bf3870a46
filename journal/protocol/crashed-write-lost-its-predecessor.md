# A failed write replaced the last copy of the record before it

**Found by** a model, in the simulation. Repeated on five real nodes.

**Symptom.** A coordinator was killed during a PUT. Its access key was revoked, and a GET returned the old object. The coordinator returned while the other two primaries
were down, and the key answered 503. Once their disks were replaced, a GET returned the failed PUT. A disconnection did the same to a record of over 50 KiB.

**Cause.** A proposal replaces the chosen record on its holders. Only a coordinator that survived its round stored that predecessor, inside the proposal, and only if both fit in 100 KiB.

**Fix.** Every voter that holds the predecessor stores it under a key of its own, in the batch of the accept. It removes that entry in a later batch, once the
watermark shows the proposal as chosen or its floor covers it. A write to an absent key only sets a flag in its record.
A coordinator that has disproved a proposal fetches the predecessor from its holders. All this needs cluster version 3.

`status` names the keys that still wait for a silent device, in the finding `keys_undecided`.

| Rejected | Reason |
|---|---|
| The predecessor inside the coordinator's own record | It stayed after a successful write, had the size limit, and was lost with that one disk. |

**Cost.** Each voter of an overwrite or a delete writes the old record once more, and later one index deletion. There is no further sync or request. The throughput was not measured.

**Second fix: full disks.** At first they retained nothing, to keep their reserve for deletes, so a crash during a delete had both symptoms. They now retain like any other.
On five real nodes with a full coordinator, a version had answered 503 and then `NoSuchVersion`. It now stays readable.

**Its cost.** Deletes of large records use the reserve faster. These are the successful deletes of each run on five real nodes with full filesystems:

| Another program | Headers of each object | Clients | Deletes sent, at most | Without retention | With retention |
|---|---|---|---|---|---|
| fills the filesystem once | 7 KB | 16 | 6,000 | 5,991 | 5,991; 5,991 |
| takes every freed byte | none | 1 | 4,000 | 2,022 | 2,103 |
| takes every freed byte | none | 16 | 20,000 | 2,797; 3,258 | 4,303; 4,603 |
| takes every freed byte | 1.8 KB | 16 | 10,000 | 1,854 | 4,667 |
| takes every freed byte | 7 KB | 1 | 4,000 | 4,000; 4,000 | 3,628; 3,101 |
| takes every freed byte | 7 KB | 16 | 6,000 | 5,977; 5,873 | 2,729; 2,996 |

A model tester also exhausted the reserve after the filesystem was filled once: parallel deletes of 14,000 objects with 8 KB of headers ended at 13,135 and 11,373.
Without the retention all succeeded. The fix stays, because a late delete is worse than a refused one.

**Open.** Both symptoms remain for a proposal from before cluster version 3. Its holders have overwritten the predecessor, so only the failed primaries had it.
`TestCrashDuringAWriteWithoutRetainedPredecessor` is expected to fail.

**Tests.** `retained_predecessors_test.go` of the register, `retained_predecessor_test.go` of `internal/domain/object`, and `TestStatusNamesAnUndecidedKey`.
The tests of skipped keys had obtained their undecided key from this bug. They now erase the retained records, and keep their assertions.
