# Writes failed while an arriving primary coordinated their shard

**Problem.** On 14 machines with 70 million objects, 494 of about 270,000 writes failed after a dead node was removed, all with an overloaded listing index.

**Wrong guess:** that commits of large, uncached shards were too slow. The index used 2% of a node's CPU time, a commit took about 25 ms, and no write failed before the moves began.
The errors came from one shard at a time, for 10 to 25 s each, while devices reported stalls.

**Cause.** If the current primaries stall or are suspected, the primary that the move adds takes over. It must copy the whole partition before a session loads, and until then it refuses
every update, because it may acknowledge only durable ones. It kept the ballot, because a hand-back follows a checkpoint, and a moving partition takes none.
A scripted test gives the same error. The logs of that run name no coordinator, so the link to it is inferred.

| Option | Result |
|---|---|
| An arriving primary refuses to coordinate | Writes of objects would then wait for stalled primaries too. Not built |
| A loading session acknowledges from memory | An aborted move would hide acknowledged writes. Not built |
| A loading session appends to a random slot of the log | Pages would still wait for the copy. Not built |
| **It asks the current primaries to take over, every 0.5 s until it has the copy** | Chosen: the write and a listing take under 2 s, instead of failing after 6 s. No new message |

**Result.** 14 local nodes with 7 million seeded objects in 16 partitions, at 500 requests per second on a busy machine. One node was killed and removed, and no daemon ran, so the moves stayed open.
Up to six nodes were then paused together for 0.45 s, eight times. Three runs with 3 million objects and running daemons, two of them without the change, had no error.

| Two alternating runs | Errors | Slowest hot PUT, ms | Slowest hot LIST, ms |
|---|---|---|---|
| Before | 4, of both kinds; 0 | 6,455; 2,949 | 6,750; 2,785 |
| After | 0; 0 | 1,147; 881 | 1,147; 485 |

**Not changed.** With about 4 writes per second on each shard, most writes cause a commit of their own. A delay of 1 s instead of 200 ms would save under 2% of the CPU time, by calculation.

**Test.** `TestWritesDoNotWaitForInstallOfArrivingCoordinator`.
