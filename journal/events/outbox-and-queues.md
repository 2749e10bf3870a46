# Events travel in their record, and wait in one queue for each target

Nothing could start a transcode when an upload landed. The goal: an event exactly if its write is chosen, at least once, 25,000 per second
with a p99 delay of 2 s, no effect of a dead receiver on anything else, and no cost for buckets without rules.

## Where an event is born

| Option | Verdict |
|---|---|
| The gateway sends it | A crash loses events, and an unknown outcome loses or invents them. |
| Derive it from the change index | That keeps only the latest change of a key: PUT, PUT, DELETE gives one event. |
| Reserve queue space before the write, as Ceph does | Another quorum write on the client's path, and a full queue refuses writes. |
| **An outbox in the record** | Atomic with the write, and needs no round. Each record of a busy key repeats the unqueued events. |

Only the last was built. The outbox is a prefix of the value, not a field of it. So a bucket without rules stores no byte for it, and the feed tests one byte instead of decoding.

**Trimming needs two facts.** `FedThrough` covers a key only if its *latest* record is below it, which never holds for a busy key. The Feeder's memory of
each key's queued position covers those, but a restart loses it: an expiry 30 days later would then repeat the upload's event. Every successor of a record
is trimmed with both, including intents and raised fences.

**Recovery needs no reader.** The first design read the changed keys of buckets with rules. That loses events if the rules or the bucket are deleted first, or if the
new coordinator's catalog is behind. The listing feed reads all changed keys anyway, so the events are taken from its results.

## Where it waits

The study proposed 16 shards for each bucket, with a cursor for each target. It was rejected on paper:

| | 16 shards for each bucket | **One queue for each target** |
|---|---|---|
| A full backlog | A gap for each shard and bucket, at an uneven limit | One gap, at an exact limit |
| DeleteBucket | Must wait for the slowest target | Has no effect on the queue |
| Finding idle backlogs after a crash | Buckets × 16 | Targets |
| Throughput | Grows with the shards | That of one node |

**Roofline of one node.** 25,000 events of about 190 bytes are 4.8 MB/s for each replica. JSON, the message ID and the signature took 3.2 to 4.4 µs per event
(three runs on a busy machine), or a tenth of a core. Sixteen requests of 100 events carry that rate up to a round trip of 64 ms.
So sharding would gain nothing below roughly ten times the goal.

Queues are index records of bucket 0. A new key kind would have needed a case in each of the register's checks for records without blobs.

A header makes loading constant and the count exact. A headerless set of segments would save a round for each append, but a takeover would scan the whole backlog.

## Measurements

`benchmarks/events.sh DIR none webhook nats down`: 5 nodes, 64-byte objects, Zipf keys, 25,000 PUT/s offered for 10 s.
One run each, on an idle machine with 32 EPYC vCPUs, at commit 3ab72542. No PUT failed, and no event was repeated.

| Target | PUTs | Events | Delay p50 | Delay p99 | Delay max | PUT p99 | Server CPU per PUT |
|---|---|---|---|---|---|---|---|
| No rule | 250,000 | 0 | | | | 360 ms | 671 µs |
| Webhook | 250,000 | 250,000 | 32 ms | 122 ms | 171 ms | 190 ms | 762 µs |
| JetStream | 250,000 | 250,000 | 105 ms | 336 ms | 415 ms | 193 ms | 789 µs |

So a webhook cost 14% more CPU, far above the roofline of its encoding. In one profile at 15,000 PUT/s on a busy machine, the code of events took about 4% of the
nodes' samples, and Pebble's compactions rose from 1.5% to 5.3%. The larger records of busy keys may cause that, or the order of the runs; it was not isolated.
Without a rule, the code of events took about 0.2%.

The same load, one run each, on a 32-core machine with a load average of 120 to 170, where the nodes got 4 to 6 cores. So these runs show overload, and their rates compare nothing.

| Target | PUT/s | Acknowledged | Events | Delay p50 | Delay p99 | `SlowDown` |
|---|---|---|---|---|---|---|
| No rule | 9,110 | 100,787 | 0 | | | 0 |
| Webhook | 12,053 | 133,535 | 133,535 | 572 ms | 1,196 ms | 183 |
| JetStream | 6,436 | 72,242 | 72,242 | 1,106 ms | 1,781 ms | 0 |
| Down | 8,366 | 93,579 | 93,579 queued | | | 132 |

The sampled refusals were those of the busiest key, whose 64 KiB outbox filled while an append took hundreds of milliseconds. A key sustains about 450 writes per append latency.
Five more runs with a webhook and two with JetStream, at load averages of 50 to 85, also delivered every event. Their p99 delays were 0.6 to 0.9 s, and 1.2 and 3.4 s.

With boto3, 1,000 PUTs while one node was killed and another paused gave the 1,000 listed versions, in order of their sequencers, and 15 repetitions.

## Mistakes

- msgp's limit for arrays also bounds byte strings, so a queue refused every segment above 4 KiB. No random seed wrote that fast. A directed test of 4,096 concurrent writes found it.
- A result's timestamp was taken as proof of a new delete marker. The trash issues timestamps too, so the first simulated expiry panicked.
- One of 1,500 seeds left a live segment beyond the tail: a later ballot had completed it without its header. Each ballot now erases those numbers when it loads the queue.
- The first queue read its header from the local replica. A silently lost header would have emptied the queue without a gap, so it asks a quorum.
- A mutant that never trimmed by `FedThrough` survived. The test had only an overwritten key, and now has one that is written once.

Four attempts at a directed test failed to get a minority proposal *completed* after `FedThrough` had passed it: each was dropped or stayed unresolved.
So the check of `isChosen` in `getTrimmedContents` has no mutation row.
