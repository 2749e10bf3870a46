# An overload by fewer than 512 connections was never refused

**Found by** a model that read the admission rules. In the model of the tests, 400 connections to nodes that finish 20 requests a second each waited 20 s, for as long as the load lasted.
With 600 it was 30 s, without one 503.

**Cause.** Only the number of waiting requests started the refusals. And a request lost its slots after 1 s, so 16 more started each second, however long the nodes' queue was.

**Fix.** If for 5 s every finished request has taken 5 s, and over 32 are in progress, the gateway counts as overloaded. Work then keeps its slots for twice the lowest latency seen since.
After a minute, both loads above get at most 4.2 s or a 503, at the nodes' full throughput.

**Failed attempts.** Without the longer hold on the slots, the latency stayed at 12 to 17 s, and requests that need 6 s on idle nodes kept a tenth to a quarter of their throughput.
Exempting requests that are not late by their unloaded latency missed the overload of 600 connections, whose overdue requests had raised that estimate.

**Cost.** Over 32 concurrent requests that all need 5 s on idle nodes get refusals for up to a minute, until the limit has grown to fit them.

**Tests.** `TestOverloadByFewConnectionsIsRefused`, `TestLongRequestsOnIdleNodesKeepTheirThroughput`.

## What stays open

**The first burst.** When 512 requests arrive, nodes that finish all in 200 ms and nodes that need 6.4 s look the same, because nothing has finished yet.
Starting them all is late on the second, and a started write cannot become a `SlowDown`. Holding some back delays a sole tenant on the first, which `TestSoleTenantNeverWaits` forbids.
So no rule meets both that test and `TestLatencyOfAdmittedRequestsInOverload`, which stays an expected failure. A slow start trades the one for the other.

**Slow transfers.** One tenant may hold 3/4 of the memory, and a transfer that advances has no time limit. Both are promises. While the first tenant uses them, any second one can get at most a quarter,
and it gets 3/16 so that a third gets something. An equal share needs cutting transfers in progress, which is worse than a 503 without effect.
Smaller buffers for slow clients would only change the number of transfers that fill the share. `TestSlowTransfersRefuseAnotherTenantBelowItsFairShare` stays an expected failure.

## Failed attempt: a slow start

A model built it for the first burst. At most 64 requests start, each quick completion adds one while others wait, and an overload refuses a waiter after 4 s.
In the model of the tests, no request of the burst then takes over 5 s. But 512 requests of 200 ms on idle nodes take 800 ms, and requests of 2.5 s fall below 90% of their throughput.
By reading, 64 requests that wait for one paused node would also delay all others of a sole tenant by a second at a time. It was not kept.

No window gives the bound for all nodes. If requests take 3 s, nodes that serve 4 at once and nodes that serve 512 look the same for 3 s. The first need all but 4 to be refused, because
a second round ends after 6 s. So the bound would make a gateway refuse most of a burst on idle nodes.
