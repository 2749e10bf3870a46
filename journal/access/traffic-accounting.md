# Gateways report traffic and key uses to the controllers once a minute

Studios are billed by requests and bytes, and an audit asks which keys are unused. Both are sums or maxima over 240 gateways, which come and go.
Only the chosen option was built; [the figures](../../docs/billing.md#cost) are its own.

| Option | Verdict |
|---|---|
| Prometheus counters by tenant | 72,000 series for each counter, resets at restarts, and a bill that depends on another system. |
| Sum the access logs | They are optional, local and lossy, and have 10 billion lines a day. |
| A file on each node, summed by the query | A dead or retired node takes its share along, and a gateway has no disk. |
| Objects in a system bucket | Needs an internal account, which is the routing hazard that the design avoids, and a job that compacts. |
| The catalog | Each report would be a revision for every node. |
| The controllers' state outside the catalog | Chosen: 4 commits a second, and backups include it. |

- **At most once.** A process repeats one report unchanged until it is acknowledged, and the state keeps one sequence number for each process. Cumulative
  counters would need a row for each process and tenant. The cache of request IDs forgets after 32,768 commands, which a delayed repetition can outlast.
- **Bounds are counts, not ages.** A clock that jumps a year would erase a ledger that expires by age. Beyond 8,192 processes the oldest is forgotten,
  and a floor refuses its repetitions. For that, a sequence number is also a time.
- **Days are stored encoded.** The controllers take a snapshot and a digest of their state regularly, and the digest uses reflection. 120,000 rows are 400 byte strings to them.
  The price is 0.4 ms to decode and encode the current day for each report. The snapshot's 27 ms, on an overloaded machine, were more than the 2 ms that a copy suggested.
- **An outage moves traffic to a later day.** Exact days would need a queue that grows with the outage.
- **Refused requests are free.** Otherwise anybody who knows a bucket's name could raise its owner's bill.
