# A disk that may be an image waits for absent voters, unless the host's memory shows it current

**Problem.** An image less than a second old passed as intact, and with two handoffs outvoted the two absent holders of a write.
[Reinstatement](recent-disk-image.md) repaired some of that afterwards. That entry proves the rest impossible, but assumes that
surviving two lost nodes means serving without an operator. The promise is durability, so this design drops the assumption.

**Decision.** A recovery omits a voter only if a quorum of each list is [trusted](../../docs/recovery.md#trusted-voters), or that voter is declared lost.

| `TestFaultAssignmentsKeepAcknowledgedWrite` | Cases | Fail without the rule | Fail with it |
|---|---|---|---|
| Hot: running, power loss, image, empty or absent, exhaustive | 3,420 | 216 | 0 |
| Hot, with process crashes, sampled | 418 | 148 | 0 |
| Joint, sampled | 371 | 10 | 0 |
| Cold, sampled | 200 | 100 | 0 |

The samples favor cases in which no voter that answers holds the write. Without the rule, 5 of the 48 seeds of `TestDiskImages` fail. With it, 1,200 more passed.
Reinstatement was off in both. A prototype counted the same 216 with it.

**What ends the wait.** `IsOut` is a timeout, so a long network partition would lose data. `IsRemoved` includes draining devices that still vote.
So it takes a new statement of the operator, which also makes the disk count as old if it returns.

**Evidence after a crash.** With the rule alone, SIGKILL of all processes and the loss of two nodes gave 503.

| Option | Verdict |
|---|---|
| The boot ID | Proves nothing: a directory can be replaced without a reboot. |
| A fourth witness of each write | Five nodes with two down have none. |
| The position in a file on disk, with the boot ID | The file can be in the same snapshot as the device. |
| The position on a tmpfs, mapped | Not built. It saves a system call, but a hung store can still commit after the mapping is gone. |
| The position on a tmpfs, by `pwrite` | Chosen. 1.9 to 2.9 µs for each group commit, in three runs on a busy machine. |

**The evidence only adds trust.** A disk below the position could be declared old at once. But whoever restores a stopped cluster from a copy, controllers included,
would then find every disk lost. An untrusted disk costs nothing while all voters answer.

**The verdict stays in the node.** A catalog field would have needed rules for activation and for restores of the controllers. A flag in the voter's status needs none.

**Cases that a comparison at the start request misses.**

- An image commits batches while it waits for the controllers, and can reach the position. So the store reports its position before its first commit, and a lower one voids the record.
- A second crash must not make an image trusted. The record carries the incarnation since which the disk is complete, and a replica needs an activation since then.
- A replica that joins a list has no activation, so one power loss would have left it untrusted after any later crash. Once all replicas of a device have recovered, the whole disk is current, and a stop stores that.
- A copy that starts beside its idle original would match the position, and miss the original's next writes. So the file is locked.

**Wrong guesses.**

- Seed 26 of `TestDiskImages` was not linearizable with the rule. The test had declared two devices lost beside one image, because it counted a paused node as recovered. Three disk faults do lose a write.
- `TestRevocationDuringTheProposalOfAReinstatementKeepsWhatWasRead` failed once its setup published one more catalog revision, which looked like a regression.
  It fails for 67 of 1,000 seeds, and for as many at 3f63cf64, so reinstatement can complete a write after a revocation. That remains until cluster version 4 is active.
- The default seeds of `TestOperator` passed without a declaration. Of further ones, 7 had a power loss during the removal of a dead node, and waited until the simulated operator declared it lost.
- Every stop deleted the record, also one below cluster version 4, which stores less. In `TestSimulationWithActivation`, a stop, a start and a crash then needed an operator. Such a stop now keeps the record.

**Limits.** A virtual machine that is resumed with its memory shows nothing. A write that a quorum forgot before the activation, and that has not been reinstated by then, stays lost.
