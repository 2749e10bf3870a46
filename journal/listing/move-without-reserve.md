# Open: a move off devices without a reserve waits for space

A model found it by reading. A departing primary must [commit its listing updates](flush-before-shard-move.md) before the move ends, and that commit needs a quorum of the old devices.
If their reserve is exhausted, the move waits until some space is freed. Nothing is lost.

No fix was built. Skipping the flush can omit acknowledged writes from a listing. Handing the updates to a staying primary needs a coordinator that stays, and
a move may keep no primary.

**Test.** `TestMoveOffDevicesWithoutReserve` expects the failure, and shows that the move ends once there is space.

A second model considered two more options, and built neither. The flush could use the space that is kept for elections, but a session may hold 16 MiB of updates, and that share has 2 MiB.
The new coordinator could wait for the feeds, as after an outage, but that wait is in one node's memory, and every later coordinator would have to know that the flush was skipped.
