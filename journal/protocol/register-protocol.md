# Changes to the register protocol as first designed

The starting design came with a randomized model of one partition. These decisions depart from it. Each was run through the seeded simulation.

| Decision | Alternative | Reason |
|---|---|---|
| A proposal with an unknown outcome ends the ballot. | Remember the proposal and re-propose it before the key's next update. | The gateway needs a higher ballot for its retry anyway. One rule replaces per-key state, and gives the invariant that every finished round of a live ballot is chosen, which makes chosen marks free. |
| The coordinator queues its own accept first, by a direct call. | Send to itself like to any voter. | A local refusal (full disk, full queue) is then a clean `SlowDown`, and the local replica always has the latest record, so an update needs no cache. |
| One sequence counter per node. | One per partition. | A gateway needs a recent version for each PUT. With 131,072 partitions and 240 gateways a per-partition cache is almost always stale, which costs a round trip per PUT. A per-node counter is refreshed by every reply from that node. |
| Two blob fences per record, for buffered and streamed blobs. | One fence. | Dropping an old write ID raises the fence, so that replaced blobs need no extra update before collection. With one fence, small overwrites would abort a 5 GB upload of the same key. |
| Checkpoints compare lists of changes. | Digests of changes, and a slow digest tree. | Under load the digests always differ, because writes are in flight. The list is needed anyway for the feed and for blob repair. Records below a checkpoint are covered by the index's block checksums, and by a weekly comparison without digests ([catch-up-cost.md](../performance/catch-up-cost.md)). |
| Recovery and moves copy only the changed records that no quorum holds. | Copy every changed record. | The invariant is "a quorum holds each chosen record". After a power loss almost every record already satisfies it. This alone let a read that spans a recovery miss a record; read rule 4 closes that ([bugs-found.md](../testing/bugs-found.md)). |
| A gateway that cannot reach the coordinator asks another primary to take over. | The primary forwards each request. | Forwarding needs a second path for every coordinator method. A takeover costs one ballot, and handing back waits for a checkpoint and at least 10 s, which bounds the rate. |
| Ballots are prepared on first use. | Prepare all at start. | An idle partition costs nothing. The first write pays two more round trips and one more sync. |
| Only the controller judges whether a disk is old. | Peers also record log positions. | It keeps positions out of every reply. A rollback of less than one heartbeat (1 s) is not recognized; the device still recovers from a quorum without it, so this matters only beyond the fault model. |

**DeleteBucket.** A proposal that a minority holds could be completed by a reader after the emptiness check had passed. Voters therefore refuse any
proposal for a bucket that is not active unless its sender knows that state, and a coordinator checks the reader's authorization again after it resolves a key.
While the bucket is being deleted, a read that finds a version answers `SlowDown`, because that version may have been chosen after the check.
The emptiness check asks each node twice, because a record can move from handoffs to primaries between the answers of one pass.
