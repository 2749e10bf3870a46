# Close the open losses by refusals

**Problem.** Seven known bugs could lose, revive or expose data, and most earlier fixes in this code had caused new ones. Each gets the smallest rule that refuses the harmful step.

| Bug | Rule | Rejected |
|---|---|---|
| A mirrored delete exposes a locked version that the primary lacks | No delete of the current version exposes such a version | More cases of the earlier condition. Three tests had relied on the exposure, and now lock the upper version |
| A restore makes a replaced write current after a failback | A primary adopts no write, present or expired, into a key whose own unreplicated writes have all expired | A stop at every key that both sites have changed. It would fail nearly every failback after real use, and teach operators to pass `--accept-differences` |
| A restore returns earlier tags after both sites have expired a version | That is a conflict while the trash holds the version | The same for a mirrored expiry, which would block an ordinary link for the retention of the trash |
| `--undelete` undoes intended deletes | It needs `--since` once a bucket has had a link, and a replaced version needs its ID | The same for every bucket: without a second site, the record shows each write |
| A coordinator with stopped clocks shortens the retention | A completed update leaves the retention pending, and the next scan starts it under a permit | Doing so after every removal, which doubles the commits of an expiry. No voter's time helps, because all may have stopped |
| A stale gateway commits a copy, and a stale controller serves tokens | The access names the source's bucket. The leader confirms every token call | |
| A rebuild omits devices that are down | After a restore it waits for all of them | Evidence of a move, which emptied voters lack |
| A backup from before a restore or a rebuild lets outdated voters serve | Each disk stores the epoch of the latest one, and does not start under a catalog that has skipped it | A refusal by `controller restore`: nodes without a catalog cannot open their disks, so it has no evidence. A refusal without a way to accept, which would lose a cluster that has no later backup |

**Wrong guess.** The acceptance first named the restore's ring epoch. After a restore with a late clock, the first node that started made the leader raise that epoch, and the others were refused again. It now names a revision.

**Still open.** A forced restore of an ordinary older backup lacks the disks that have joined since, and a rebuild cannot read them.
