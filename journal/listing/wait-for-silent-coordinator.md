# Listings wait 5 s for a silent coordinator

**Found by** a model, in `TestFaultOfOneNodeCausesNoLastingWait`. After a pause or a one-way cut of a shard's node, pages wait about 5 s. The test expects 600 ms. **This is still open.**

**Why no shorter wait is correct.** The [guarantee](../../docs/listing.md#guarantees) is that a page shows every acknowledged write unless a node has been silent for 5 s.
Node A coordinates both the shard and a key. It acknowledges a write of that key once the record is chosen and its own session holds the hint. A then falls silent, and B takes the shard over.

| Run | What has happened | A correct page |
|---|---|---|
| 1 | A has written nothing, and never returns | lacks the key |
| 2 | A has acknowledged the write, and resumes after 4.9 s | shows the key, because no node has failed |

Until A resumes, the shard's voters and every other Feeder hold the same state in both runs. So a page that is built from them is the same in both, and is wrong in run 2.
Only the voters of the key's partition differ, and B does not know which of A's partitions that is.

**Failed attempt.** The handover skipped a suspected primary after one direct and one relayed request. The pause case then kept the 600 ms, and eight tests of `internal/domain/listing` failed.
`TestContendingPrimariesServeTheirRequests`, for example, missed dozens of acknowledged names while all nodes ran.

**What a fix needs.** The argument holds for this protocol only. Each of these would remove the wait, and none was built:

| Option | Price |
|---|---|
| A second primary holds each hint and update before the acknowledgement, and refuses those of an ended ballot | One more round trip for each write. Moves, stops and evictions must preserve that second copy, as they do the first |
| The shard commits before it acknowledges | A second quorum write in the latency of each write |
| B has the changes of all of A's partitions fed, as [after an outage](../../docs/listing.md#after-an-outage) | Each false suspicion deposes A in all of its partitions, and the page waits for those elections and merges |

The first is the cheapest. It changes how every write is acknowledged, and a mistake there gives wrong listings, whereas the present wait only delays them.
