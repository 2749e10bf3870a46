# A move off devices without a reserve waited for its listing shard

**Found by** a model's reading.

**Cause.** A departing primary had to [commit its listing updates](flush-before-shard-move.md) before the move ended, and that commit needs a quorum of the old devices.

**Fix.** If the commit fails, the primary sends its updates and hints to a primary of the target list, with `listing.transfer`. The receiver keeps them in an ended session,
so a handover, its own next session, a stop and a later move all treat them as any other uncommitted update. The sender keeps them too, because an abort may remove the receiver.
That needs no primary that stays, which had ruled out an earlier outline.

**Rejected.** Skipping the flush can omit acknowledged writes. The space of elections has 2 MiB, and a session may hold 16 MiB. A wait for the feeds would be in one node's memory only.

**Measured** on ten real nodes with 400 buckets, one run each. Another program kept three nodes full until deletes ended, and those were then drained.
Before, one partition still waited for its flush after a minute. Now the drain had ended after 10 s, and every listing was complete. With 64 buckets the old code passed too.

**Cost.** After such a move the updates are in one node's memory, as they were before it. The transfer ends the receiver's session. It needs cluster version 5.

**Not changed.** A move still waits if a full primary of the new list has missed records or copies.

**Tests.** `TestMoveOffDevicesWithoutReserve`, which was an expected failure, and `TestRepeatedTransferAddsNoUpdate`.
`TestMoveWaitsForOverloadedFlush` and `TestMoveOfListingShardWaitsForFlush` now refuse the transfer too, and the latter then lets each way end the move.
