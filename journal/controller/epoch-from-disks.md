# A restore with a late clock left the ring epoch below those on the disks

**Found by** a model tester, on real processes. After three restores, the second with a clock 30 s late, the moved partitions answered 503, and `partition rebuild` refused them.

**Cause.** The epoch of a restore follows the leader's clock, and no rule over clocks can bound an epoch that only the disks remember.

**Fix.** A heartbeat reports a promise above the epoch of a restored catalog. The leader then skips past it, so the voters recognize it as discarded, and a rebuild applies.
Until then such a voter refuses reads too.

**Cost.** A node of a restored cluster reads the promises in its memory once a second.

**Tests.** `TestLeaderAnnouncesACommitAndSkipsAPromisedEpoch` and `TestRestorePassesTheEpochsOfRestoresThatSkippedAFullGap`.
