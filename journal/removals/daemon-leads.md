# Leads on drains, purges and restarts

A model followed these leads. None changed the product.

**A drain ignores the copies of a [dropped bucket](records-of-dropped-buckets.md).** By reading only. It does, but no daemon removes them. A later restore takes
the nodes' catalog, which lacks the bucket, whatever its backup holds. The bucket returns only if the restored history is itself discarded, for example after a second loss
of all system disks. That discards the drain too, and a disk that was erased meanwhile counts as lost.

**A purge beside a node with 15 ms of latency is slower than at b0d198e.** Nothing stalls: the trash grew in every 3 s sample. A removal now takes two
proposals, so 9,000 took 18 s instead of 12 s without the latency. With it, runs on a busy machine had either about 500 or under 120 removals/s.
Of three runs in which the slow node's requests were counted, it received `listing.feed` only in the slow one. So the likely cause is that it
coordinated the bucket's only listing shard, for which every removal waits. It received none in eight runs of b0d198e.

**Health stayed below `ok` for 90 s after a restart, and `listDivergentKeys` delays readiness.** Neither was reproduced. In nine restarts of one of five nodes, three after
SIGKILL, each after 5,000 PUTs, the node was ready in 0.3 s and health was `ok` within 6 s.

**`TestReadProbesAgainIfTheSourceDoesNotAnswer` was deleted.** It tested the second round after omitted records, which was deleted with it.
`TestReadOfCheckpointedRecordSurvivesAnySilentVoter` now makes the same reads with each voter silent in turn.
