# A slow node collected requests whose callers had timed out

**Found by** a model tester, after three nodes had run out of memory on [240 machines](../measurements/240-full-nodes.md). With 2% of a core and no client,
one node of 14 held 13,000 requests during a repair, and the moves stopped.

**Cause.** A request had no deadline at its server, so each retry added to the attempts that had timed out. Hundreds of runnable scans then starved the committer,
and every handler that waits for a commit accumulated. The existing bounds applied only while all 64 read calls of the disk were taken.

**Fix.** A frame carries its remaining timeout, and the transport has a [queue](../../docs/transport.md#request-queues) for each method, device and role.
It drops what expires, starts nothing while 64 handlers run past their deadlines, and limits the scans, inventories and puts of repair. New reads wait once the lookups of a commit have taken 250 ms.

Each figure is one run of 200 s on an oversubscribed host.

| Build | Requests at the end | Moves in the last minute |
|---|---|---|
| Deadlines, and 64 abandoned handlers. The committer still waited behind scans and puts | 1,562 | 12 |
| Also fewer scans and puts, and the pause of reads. Most requests now waited until they expired | 1,629 and 2,060 | 3 and 211 |
| **Also a queue of 64 once a request has expired in it** | 331 and 895 | 119 and 159 |

In the last two runs the resident size of the node still grew, by 53 and 75 MiB in that minute, to at most 342 MiB. One heap profile had 141 MiB live, about half of it in caches.
On [48 nodes under load](../measurements/48-nodes-with-slow-ones.md) it levelled off below 320 MiB.

**A second fix.** A third run of that build ended with 1,690 requests, above the reproduction's limit of 1,500. A model then logged each queue, and saw a peak of 1,676.
A queue forgot its expired requests whenever one started at once, so it admitted one burst after another: up to 824 waiting status requests, and 384 running probes of the daemons.
Now all queues of a device and role lag for 30 s after an expiry in any of them. They then share a limit of 128 waiting requests, and one with an abandoned handler runs at most 64.
One run ended with 509 requests, against 978 and 1,306 before.

The expected-failure test demanded at most 64 handlers also in the first burst. Nothing then distinguishes slow handlers from those that wait for an election or for each other,
so that limit is 1,024, and the new tests require 64 only after an expiry. A second model found that weaker, so `TestBurstOfAbandonedHandlersIsBounded` stays an expected failure.

**Rejected.** One limit of running handlers for every method: a hung disk, or a partition without a quorum, would take it from all others, and nested calls could block each other.

**Cost.** Each request takes two more mutexes. The header uses 12 spare bits, once both sides support cluster version 5.

**Tests.** `TestExpiredRequestNeverStarts`, `TestAbandonedHandlersDelayOnlyTheirQueue`, `TestQueueIsShortAfterAnExpiry`, `TestFirstBurstOfHandlersIsBounded`,
`TestQueuesOfLaggingDeviceShareLimits`, `TestSlowLookupsOfAFramePauseNewReads`.
