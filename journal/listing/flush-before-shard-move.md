# A primary flushes its listing sessions before a move removes it

**Problem.** A shard acknowledges updates and hints from memory, and the next session collects them from the other primaries. A move can remove
the primary that holds them. Replicas [remembered former primaries](former-primary-forgotten-before-handover.md), but only in memory. After a rolling restart
under overload, a page omitted an acknowledged write although nothing had failed. An expected-failure test showed it.

| Option | Cost | Result |
|---|---|---|
| Store the former primaries | A format change, and no rule for when to forget one | Not built |
| Every joint shard acknowledges only durable updates | One more quorum write for each write in every move | Not built |
| Only a primary that is missing from one of the two lists does | That write only while the coordinator itself moves | Chosen |

A primary of both lists stays reachable whether the move commits or aborts, so it needs no rule. Latencies were not measured.

**The flush is a push.** The coordinator does not know which shards of a partition have sessions elsewhere, and opening all of them would load every
log. The departing primary knows, so it sends `listing.commit` for those that hold something. Eviction and a node's stop use the same call.

**Cases that the first outline missed.**

- An abort removes the joining primary. A handover to it therefore does not let the earlier session be evicted.
- A split passes hints to its target, whose clients are already answered. A departing target reads and commits their records before it replies.
  That holds the source's writes for 1 s.
- A move that was verified at version 3 can commit at version 4. So a device that started at version 3 tracks former primaries until it restarts.

**Stopped devices.** A handover skipped every device that was marked offline, although its node ran and held the sessions. Draining in `device stop` would
not cover a failed disk, so the handover asks the node instead. A node's stop had a similar gap: it could not commit a session whose ballot had ended, and dropped it.

**Limit.** A move of a partition whose reserve is exhausted waited if a departing primary held updates, until [transfers](move-without-reserve.md) were added.

**Tests.** `internal/domain/listing/shard_move_test.go`, and `TestMoveOfListingShardWaitsForFlush` in the simulation.
