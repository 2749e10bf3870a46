# A listing shard on full disks refused deletes

- **Found by** a model, by reading. In the model cluster, all 67,108 deletes were refused. It was not shown on real processes.
- **Cause.** A shard that has grown on full disks stops committing, while other partitions can still accept its keys. Those filled its memory, and it then counted
  as overloaded for all writes.
- **Fix.** From cluster version 3 such a shard reports `IsFull`, and coordinators refuse the client writes that create a key. It commits the other
  updates from the reserve once they reach a quarter of its limits.
- **Cost.** New keys get `SlowDown` as soon as their shard stops committing, instead of 131,072 keys later. A few pass after each commit from the reserve.
- **Tests.** `TestFullShardKeepsAcceptingDeletes`, `TestFullShardAcceptsOnlyDeletes`.
