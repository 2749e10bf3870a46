# The backlog of a slow node

**Problem.** On [240 full nodes](../measurements/240-full-nodes.md), some machines lost over half of their CPU time to their hosts. Such a node held 10,000 goroutines that waited for one
of the device's 64 read calls, and 2,500 accepts behind them. It wrote to its disk less than once a second, and was still busy a minute after the load had ended.
Every bound on waiting requests applied only to a disk that made *no* progress.

Each row is one run of 20 to 30 s at 116,500 ops/s on the same cluster. The hosts' load changed between them, so only large differences mean anything.

| Code | Connections of a generator | p99 of the median generator, ms | Errors | Highest node memory, MiB |
|---|---|---|---|---|
| `08ec1e2c` | 720 | 815 | 9; 118,000 requests were never sent | 1,528 |
| `08ec1e2c` | 1,920 | 1,303 | 91, and 7,011 at endpoints that failed the probe; 109,000 unsent | 2,199 |
| `15873d0c` refuses probes and accepts during a backlog | 1,200 | 1,860 | 2,442 | 913 |
| **`c4b82b3e` refuses only probes** | 1,200 | 1,827 | 101 | 1,045 |
| **`746d52c0` also pauses reads for a commit** | 1,200 | 831 | 17 | 1,911 |

The rows compare badly. Two generators' machines were replaced after the second, and those had caused most of the unsent requests. In the last run the generators
did not start together, so it reached 100,000 ops/s for only 10 s, and repair was running. **So the gain of the pause is not established by a measurement.** It rests on the stacks below.

## The design

- A device has a backlog for 1 s after a read has waited 50 ms for a call. It then refuses more than 64 probes, which other voters answer. This bounded the lookups, but did not shorten the tail.
- A frame's operations are applied in turn, and a change of a stored blob first looks it up. In all three stuck nodes the committer was in such a lookup, behind the same queue, with thousands of
  commits waiting. During a backlog, new reads now wait until the frame is applied.
- After a crash, a slow node that all daemons surveyed grew by 2.8 GiB in a minute without any client load, and was killed at its memory limit, also with that pause. The stuck nodes held up to
  5,200 puts of repair and 1,100 inventories, so a backlog now bounds those too. **That bound came after the run, and has only a unit test.** No heap profile of the peak was taken.

## Rejected, and wrong guesses

| Option | Reason |
|---|---|
| **Wrong guess:** refuse accepts too | A coordinator's own refusal reaches the client. |
| **Wrong guess:** more connections would absorb the slow gateways | They only deepened the queues. |
| Treat a backlog as a hung disk, so that the node gives up its partitions | Not built. Under general overload no primary would coordinate. |
| A reserved call for the committer | Pebble's reads carry no identity of their caller. |
| Look up the blobs before the commit is queued, in parallel | Not built. It removes the serial lookups, and is the better design, but the result must be checked again under `applyMutex`. |

## Still open

Seals have no bound but the transport's 32,768 requests. A slow node keeps coordinating, and keeps its share of the copies, so the tail of writes is its own.
