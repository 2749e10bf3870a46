# Open: goodput and a quiet tenant at three times the peak

## Problem

The targets are a goodput of 60%, and a quiet tenant's p99 of 4 times its own. [Earlier work](overload-isolation.md) missed them, and so did this attempt.

## The bound

If a refusal costs r requests, the goodput is at most (1 - 3r) / (1 - r). 47% means r = 0.21, 60% needs 0.17, and 80% needs 0.09.
**Each gain in the request path raises r,** and so lowers this ratio while the goodput in requests rises.

One `perf` profile of the nodes in `overload`, on a busy machine, at a goodput of 30%:

| Inclusive share of the CPU | |
|---|---|
| Reads and writes of the S3 sockets | 35% |
| Of that, `TCP_INFO` for the age of a request | 5% |
| Sending error responses, mostly the `sendto` above | 24% |
| Handlers of calls, and the gateway's operations | 12% and 8% |

Building the error's XML is under 2%, so a prepared response would gain little. Skipping `TCP_INFO` for refused requests could save about a tenth of a refusal. That was not built.

## Chosen: fewer refusals

A finished request paid for 8 refusals before they were delayed. This overload has about 5 for each, so none was. With 1, a client with a bounded number of connections
is slowed down, and the bound becomes 1 / (1 + r), or 83%.

| Alternately, 4 s after 5 s, 5,000 keys, load average 30 to 90 on 32 cores | Goodput | Refusal p99, ms | Quiet p99 over its own | Unsent |
|---|---|---|---|---|
| 8 | 40, 53, 76% | 647; 96; 2,294 | 36, 19, 35 | 0 |
| 1 | 68, 58, 37% | 250; 1,458; 3,424 | 22, 36, 99 | 0; 10,574; 6,188 |

The peak itself varied between 10,600 and 21,700 ops/s, so these runs decide nothing. On a quiet machine, with 20,000 keys and 5 s after 5 s:

| Refusals for each request | Peak, ops/s | Goodput | Unsent | Quiet p99, ms | Alone |
|---|---|---|---|---|---|
| 8, one run of `12e3f937` | 23,600 | 40% | 0 | 218 | 3.7 |
| 1, two runs on `3ab72542` | 28,700; 30,500 | 65, 72% | 131,579; 123,011 | 141; 106 | 3.5 |

**This does not meet the target.** The gain comes from requests that the generator could no longer send, so the load was below three times the peak. The two builds
also differ by other commits. It is kept as backpressure: the nodes complete more, and the cost is that the overloading tenant waits up to 500 ms for each refusal.
A client that opens ever more connections is not slowed down.

## The quiet tenant

A busy disk serves the reads of tenants in turn. This overload exhausts the processors instead, and a node has no request queue to order: each handler starts at once,
and then waits in the run queues of Go and of the kernel, which know no tenant. A queue for each tenant in the executor of calls would therefore stay almost empty. It was not built, and that reasoning was not measured.
A [rate limit](rate-limits.md) keeps a tenant's work from the nodes, but its refusals still use the processors of gateways that run inside nodes.

`TestLatencyOfAdmittedRequestsInOverload` stays an expected failure. A sole tenant gets 511 requests at once without a wait, and the modelled nodes need 6.4 s for those.
