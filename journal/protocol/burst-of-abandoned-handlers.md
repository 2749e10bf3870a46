# A burst left a slow node up to 1,024 abandoned handlers for each method

**Found by** a model that reviewed the [request queues](slow-node-collected-expired-requests.md).

**Cause.** A queue stops at 64 abandoned handlers, but a handler counts as abandoned only after its deadline. Until then, the queue started 1,024.

**Fix, in part.** A handler is never interrupted, so only a limit of running handlers bounds the abandoned ones. Every blocking method of a voter, and the reads of repair, now run at most 64
for each device and role (`AsLocalOnly`). These do the lookups and commits that take a slow node's time. The other requests wait in the queue, where they expire without effect.

**Still open.** Methods that wait for other processes keep the limit of 1,024: elections, resolutions and pages of listings. With 64, one shard that waits 5 s for a handover,
or one partition without a quorum, would delay every other on its device, and relayed elections could block each other. A share for each partition only raises the number of such partitions that it takes.
A fix needs the caller's deadline in every wait of those handlers. Each already ends at a timeout of its own. `TestBurstOfAbandonedHandlersIsBounded` stays an expected failure for them.

**Cost.** At most 64 promises or seals of a device share a commit. That was not measured.

**Tests.** `TestBurstOfAbandonedLocalHandlersIsBounded` had 512 abandoned handlers without the limit. `TestAcceptorMethodsBoundTheirHandlers` covers each method of a voter.
