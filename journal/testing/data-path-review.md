# An independent reading of the data path

## Problem

Random faults had stopped finding bugs, and directed scenarios still found some. So a reader who wrote none of the code searched
`listing`, `register`, `blob` and `object` for scenarios that lose or revive data or give a wrong answer. Each finding has a test
that failed before its fix.

## Findings

| Scenario | Options | Test |
|---|---|---|
| A move takes the coordinator of a shard off the list. Its successor asked only current primaries for uncommitted updates, so a listing lacked acknowledged writes until the Feeders sent them again. | Storing the ballot in the header costs a write for each session. Delaying the first page is a timing assumption. Chosen: the register names the coordinator of the previous epoch for a minute. | `TestMoveOfCoordinatorHidesNoWrite` |
| The controllers' clocks are 40 days ahead, a PUT sets a 30-day retention, and `time step` follows. The version was stamped at the end of the gap, so the gap counted and the lock ended at once. | Refusing a retention below the stamp fails valid PUTs, and leaves a 41-day lock with one day. Chosen: the descriptor holds the lag of cluster time, usually in 1 byte. In return, a version written while cluster time catches up after an outage has its lock extended like older ones. | `TestStepToClocksThatAreAheadShortensNoLock` |
| Two first starts of a device both got incarnation 1 and both confirmed it. One identity could then be in two disjoint quorums. | Chosen: the second gets incarnation 2, and is still new. | `TestOneOfTwoSimultaneousFirstStartsIsConfirmed` |
| A restore of a trash of format version 1 revived a key that a client had deleted, also after an overwrite if an upload was opened later. | Requiring `--undelete` for all such trash would make operators revive the known deletions too. Chosen: a DELETE always writes, so the record's write time shows it, except within 10 s of the removal. | `TestRestoreOfFormatVersion1` |

**Wrong guess.** The first test of the move passed on the old code. With one partition, the new coordinator of the shard also
coordinates the objects, and feeds them again before the listing arrives. The listing's own model has no placement epochs.

## Limits that stay

Later fixes address [the stamps](../protocol/cut-off-coordinator-stamps.md), [the marker](../storage/delete-marker-on-full-disks.md) and [the handover](../listing/listing-handover-after-move.md).

- A coordinator that is cut off while the controllers' clocks are corrected stamps early. Adding its monotonic time to its last
  cluster time does not help, because that stamp lies inside the later gap. Only refusing writes without a controller would.
- On a full disk a delete marker is refused, and the expiry of one key stalls. Both are refusals that change nothing.
- The handover knows one former coordinator. If a ballot without a session lies between two sessions while the first one's device
  leaves the list, a listing can still lag until the Feeders resend.

## Passes without a finding

The second pass covered these again, by reading only.

| Area | Scenarios |
|---|---|
| Listing | Adjacent shards that retire together; a merge during a split or compaction; an unchosen retirement or absorption; delayed copies, boundaries and handovers; parallel pages across a merge |
| Pages | A spill against a concurrent delete, edit or promotion; stale page indexes in a batch; upload pages against abort, completion and part counts |
| Restore | Null versions under each versioning state; a partly emptied trash; races with emptying and client writes; the fence of the additional pages |
| Failed uploads | Every path to `Abandon` follows a refusal or precedes `Commit`. A retry clears the unknown outcome only through a chosen proposal of a higher ballot. A referenced blob is never garbage. |
| Register | A superseded coordinator or voter; clones of a stopped disk; a late report of a loss; omitted voters that return during or after a rebuild, a move or an abort |

## Fault tests that had changed

| Test | Result |
|---|---|
| The simulation's `restoreKey` | Weaker: no restore ran under a lifecycle rule. Now 30% do. Only 4 restores took effect in 256 seeds; with the latest expired key and twice the weight, 36 do. |
| Its model and history check | Stricter than before on identity and order, but blind to a revived key. It now requires that a client's delete wins, and a mutant that ignores deletes fails 2 of 256 seeds. |
| Its blob oracle | It trusts the bitmap that reads use, and the model checks those reads. A mutant that sets a second bit failed 3 of 256 seeds. A counter now requires that pages with removals occur. |
| `stop_node` | As strict: it drops unsynced writes like a crash, and then suppresses the survey. Its counter is now required. |
| `skipTime` | It ticks in place of a step, so that retentions still pass. No oracle is weaker. Steps remain in the operator's restores and in directed tests. |
| Moves held during a rebuild order | The scheduler does the same, and `TestSimulation` has no order. |
| The ring's `checkConstraints` | Weaker: it had lost the spread over zones. It now requires that a zone's count varies by at most 1 between partitions, and between equal zones. |
