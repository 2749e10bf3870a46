# A slow disk on the leading controller stopped all changes

**Found by** a model tester. With syncs of 1.5 s or 4 s on the leader, CreateBucket, `status` and node starts failed, and no controller took over.

**Cause.** Only one write of 10 s counts as a stall, and clients time out earlier.

**Failed attempt.** After 10 s of writes of at least 1 s, the leader stopped its heartbeats if a majority had stored its last entry within 250 ms.
A second model tester showed that a working leader with syncs of 0.55 s then resigned to followers that were slow in bursts, which left no leader for
12 to 17 s, or for as long as the delays lasted. A leader with syncs of 4 s still stayed if one follower took 0.3 s. That trigger is milder than the bug's, so it was undone.

**Fix.** After three consecutive writes of 1.2 s, the leader asks Raft for a transfer, if a majority reports no write of 0.5 s in the last 20 s.
Unlike the failed attempt, it keeps its heartbeats, and judges the followers by their own slowest write and not by their last append.

The first version of this fix marked all nodes down on real processes: Raft needed 15 s to step down, and the former leader answered their heartbeats
meanwhile. It now stops serving as soon as a peer answers its replication with a later term.

On real processes, `status` worked again after 7 s with syncs of 0.65 s, after 18 s with 1.5 s, and after 32 s with 4 s.

**Second fix.** A third model tester showed that syncs of 0.35 to 0.55 s also failed `status` and node starts: a query can wait for four writes, not two.
Three writes of 0.5 s now cause a transfer too, but only if a majority has had no write of 0.25 s. One threshold for both sides would let the leadership circulate
among similar disks. On real processes, each of those cases had one transfer, and all commands succeeded. With random syncs of 0.05 to 0.45 s on all three disks, none occurred in 105 s.

**Third fix.** If all three disks were slow, no transfer helped, and the callers never waited long enough: with syncs of 0.35 s, every `status` and node start failed,
because each attempt to fetch the catalog ended after 2 s. Once a leader has not answered for 3.5 s and another controller still names it, attempts now last up to 12 s.
The others stop naming a stopped leader sooner, so a failover takes no longer.

| Syncs on all three, on real processes | `status` | Node start | CreateBucket |
|---|---|---|---|
| 0.35 s | Failed; now 16 to 18 s | Failed; now 16 s | 2 to 3 s |
| 0.6 s | Failed; now 21 to 29 s | Failed; now 37 s | One of three failed; now 11 to 13 s |
| 1 s, with the fix | Fails | Over 60 s | Fails |

At 1 s, one request's commits exceed its whole timeout of 15 s. `Follower.Sync`, which S3 requests wait for, keeps its attempts of 1 s, and a permit its 3 s.

**Limits.** A leader with syncs of 0.23 s stays: two `status` commands took 13 s, and a node start 5 s.
If one of the two followers is slow too, the leader stays (`TestSlowLeaderWithSlowFollower`). A vote takes six syncs, and an election times out after 1 to 2 s.

**Tests.** `TestLeaderWithSlowDisk`, `TestLeaderWithModeratelySlowDisk`, `TestTransferRequiresADiskOfTwiceTheSpeed`, `TestOnlyConsecutiveSlowWritesCauseATransfer`,
`TestCallOutlastsASlowLeader`, `TestFollowerOutlastsASlowLeader`, `TestStoppedLeaderExtendsNoAttempt`.
