# Rebuilding a partition so that returning voters change nothing

## Problem

A rebuild waived the test for intact voters, and let the most complete primary claim the highest floor as its checkpoint.

- The empty disks had forgotten the ballots. New writes got versions below the checkpoint of a voter that was down, and were void when it
  returned: 40 of 48 new keys vanished, and 42 of 48 deletes were undone.
- That voter was complete through the claimed checkpoint too, with other records. No Install followed, and a key alternated between 200 and 404.

## Options

| Option | Result |
|---|---|
| Jump the ballot counter | Rejected. No bound on the old counter is known, and an omitted voter that was only paused would still vote at once. |
| Take omitted voters off the list | Rejected. A move needs a quorum, and five nodes have no spare. |
| Merge the records of a voter that returns | Rejected. An absent key may be a reclaimed tombstone, so a merge revives objects, and a key that clients saw as 404 changes without a write. |
| Propose every surviving record again | Rejected. It writes the partition to every voter, and still needs something to void the keys that only omitted voters hold. |
| **A new placement epoch, and a checkpoint of the rebuild's own ballot** | Chosen. The epoch orders the ballots, and the checkpoint voids the rest by the ordinary read rule and Install. |

## Details that each close a counterexample

- **The order suspends every voter.** If omitted voters returned in the middle of a rebuild, an ordinary recovery could serve the old records while
  one absent primary already held the new checkpoint. Now nothing serves in that epoch before some attempt has finished, and each attempt outranks the previous one.
- **Changes are proposed again above the checkpoint.** Below it they would leave the change index, and neither the listing feed nor repair would see them.
- **None of them is dropped.** The ordinary re-proposal drops a record if a quorum lacks it, which empty disks always do.
- **All participants raise their floor** before any is activated, so a quorum without a rebuilt primary waits.
- **An attempt refuses to lose the result of an earlier one.** That needs a new order, which replaces the open one.
- **A joint placement stays joint,** because the next list may hold the only records. The scheduler leaves it alone until the order is finished.
- **One order names up to 4,096 partitions,** because each ring epoch waits for the outstanding permits.

## What the simulation found

`TestRebuildSimulation` found no wrong answer in its first 3,000 seeds, and two that never recovered (1915 and 2414). Two omitted primaries had returned
at a later epoch, where nothing suspends them, and formed an active quorum without the checkpoint. The only complete primary had restarted, and its
recovery used that quorum. A recovery now uses all voters whenever the active ones fail read rule 1. 6,000 seeds passed after that.
