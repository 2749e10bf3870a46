# Request and bandwidth limits for the whole cluster

## Problem

Admission shares an overloaded gateway equally, but an operator could not cap a tenant. A limit for each gateway would not do: 240 gateways make it
240 times too high for clients behind a load balancer, or too low for a client of one gateway.

## Options

| Option | Why not |
|---|---|
| Each gateway enforces the limit divided by their number | The same error, and gateways are not members of the catalog. Not built |
| Gateways report their demand, and get shares | At 200 requests per second on 240 gateways, a share is below 1 per second, so random arrivals are refused below the limit. Not built |
| Gateways report their use afterwards, and repay a common debt | Each can spend the whole burst before it hears of the others: up to 240 s of debt. Not built |
| The controllers keep the counts | GET and PUT must continue without them. Not built |
| **Gateways reserve tokens at one node** | Chosen. A limited request can wait for one more round trip |

A batch doubles if the last one lasted less than 50 ms, and halves otherwise. A fixed batch of 20 ms would let the first request at each of 240 gateways reserve 4.8 s.
Tokens are measured in time, so the node needs no catalog entry, and a changed limit needs no message.

The node is chosen by rendezvous hashing among those that answer. Its state is soft: a new node starts with a full bucket, which admits one more second.
A gateway whose call fails uses a bucket of its own. A limit protects capacity, so exceeding it is better than refusing a tenant below it.

## Results

| 5 real nodes with 5 gateways, one run on a busy machine | Result |
|---|---|
| 300 requests per second; `bench` sends 250 | 250, no refusal |
| The same; `bench` sends 900 | 299, with a p99 of 522 ms |
| 8 MB/s; `aws s3 cp` downloads 40 MB through each of two gateways | 10.0 s, with the start of the clients |

In the simulation, with 1, 12 and 240 gateways, five times the limit gets it and the burst, and 90% of it gets no refusal.

**Limits.** A gateway has one call in progress for each limit, so a round trip above 50 ms keeps a single gateway below it.
A refusal by a limit follows the signature and the policy, so it costs more than one by admission. Otherwise anyone could use up a tenant's tokens.
