# A restore of the controllers voids the evidence of a recorded stop

A tester who wrote none of it read the code of trusted voters, declared losses and stored progress, and scripted faults at it.

**Problem.** A recorded stop shows a disk as current only because the controllers remember every start. A restore without the nodes' catalogs discards starts.
In both of these simulations, for hot and cold buckets, a GET returned an overwritten object while the other holders of the write were down:

| Sequence | Cause | Fix |
|---|---|---|
| An image starts, waits, and stops. The restore discards that start. | The catalog had no unclean start, so nobody asked for the node's evidence. | After any restore, only that evidence counts. |
| A stopped disk is copied, starts, and accepts a write. The restore discards that start, and the copy starts. | The copy holds a stop. | A stop stores the restore epoch, and counts only in that epoch. |

**Options for the second.** I expected the peers' positions to expose the copy. They did not in any of 12 cases, because the controllers ignore an incarnation that they lack.
Accepting those would still miss the last second. Distrusting every incarnation from before a restore would also affect a node that stops weeks later.
The chosen rule costs this: nodes that were stopped during a restore wait for absent voters, as after a power loss. The runbook keeps them running.

**Also fixed, from reading.** A declared device whose node reached no controller could resume its superseded incarnation, and would close and open repeatedly. It had no vote meanwhile.

**Not tested.** A restore that discards the first start of a device makes it count as never started, so no recovery waits for it.

## Changed tests

| Test | Verdict |
|---|---|
| `TestVotersThatJoinedAfterTheirLossKeepTheQuorumAfterARestore`, `TestRestoredMoveToAStoppedNodeIsAbortedWithoutARebuildOrder` | As strict. The disks lose the same unsynced batches, and the assertions are unchanged. |
| `TestCrashesWithOneNodeDownCostOnlyTheUndecidedKey` | As strict. Two single power losses remain, and the original runs at cluster version 3. |
| `TestObsoleteProposalIsReplacedByItsPredecessorWithoutAQuorum` | Weaker at cluster version 4, because crashed voters are trusted and may vote against the proposal. The new case `power loss` has untrusted ones again. |
| `TestDeclaredDeviceBehindANetworkCutIsFenced` | As strict. It waits only for its own fault, and still accepts no answer. |

The one read that the last test saw answered did not recur in 6 runs. A voter with the declaration refuses every request from an earlier revision, and a later request
names an incarnation that the declared process refuses. So a late SIGSTOP is the likely cause, which [an experiment](read-through-declared-device.md) has since reproduced.
