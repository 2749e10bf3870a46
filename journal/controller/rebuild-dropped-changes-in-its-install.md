# A rebuild dropped acknowledged writes while it installed its source

**Found by** a model tester, on real processes, in the first version of the [rebuild from all devices](rebuild-omitted-discarded-records.md). After three rounds of moves under load,
a forced restore and a rebuild with all disks intact, 2 of 7 runs returned older values for up to 5 keys, and `status` was `ok`.

**Cause.** If the highest checkpoint was on a voter that is no primary, the rebuild installed it on a primary before it proposed the surviving changes. An Install resolves each key that
its source has changed since. That drops a record which a minority holds and whose inline blob no device of the list has. In a restored list, an acknowledged write can be both.

**Fix.** The rebuild proposes the surviving changes first, which drops none. The Install then finds only chosen records.

**Rerun.** The tester's script failed in 1 of 10 runs without the fix, and in none of 10 with it. Of 3,000 simulated histories of writes, moves and checkpoints, 23 lost a write without it, and none with it.

**Cost.** None.

**Tests.** `TestRebuildDropsNoChangeWhoseBlobIsOutsideItsList`, and `TestRebuildAfterRandomDiscardedMovesLosesNoWrite` with the first 40 of those histories.
