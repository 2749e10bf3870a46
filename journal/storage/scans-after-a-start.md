# Scans after a start

**Problem.** Work at a start, or on the request path, must not grow with the object count. Seeded nodes made that measurable: 6 local nodes without daemons,
objects of 1 byte, and 120,000 uniform GETs in each of four consecutive runs after the start. File reads include those that the page cache serves.

| Replicas per node | Build | File reads per GET | Node CPU µs per GET |
|---|---|---|---|
| 1.4 million | Before | 7.3; 3.4; 3.4; 3.4 | 494; 340; 350; 348 |
| 14 million | Before | 13.9; 15.6; 15.0; 4.5 | 797; 789; 803; 354 |
| 14 million | After | 4.4; 4.3; 4.1; 4.2 | 543; 486; 448; 474 |

The machine's load average was about 200 in the first two rows, and up to 950 in the third, so only the reads compare there.

**Wrong guess: that a lookup itself gets dearer.** In the steady state it cost 354 µs against 348. A GET reads three records and one blob at both sizes, and the small store
merely finds some of those blocks in its block cache. The whole difference was the scan for the record filter, which even a load of only GETs starts:
a gateway on a handoff probes its own device, where the record is absent.

## The record filter

| Option | Result |
|---|---|
| Scan 16 records for each lookup of an absent one | Chosen. The scan costs about as much as those lookups, and the filter is complete after a sixteenth as many of them as there are records |
| Remove the filter, and use those of Pebble's tables | [19 µs against 0.1](storage-density.md) for each replica of a new object |
| Store the filter | It must match the index after every crash, and a mismatch hides a record. Loading it still grows with the count |
| One filter per partition, built on demand | The same bound as the chosen option, with more code |

The filter keeps its memory limit. Beyond it, false positives rise, and each costs the one block read that an overwrite needs anyway.

## Removals

Reading the planners showed four more scans. None was timed; two simulation tests count their requests.

| Scan | Why it ran | Now |
|---|---|---|
| `sweep`, `anchor-sweep` | A restart loses the queues of retired blobs | 262,144 items, or all under disk pressure. The time of the last complete pass is stored, so restarts no longer postpone the periodic one |
| `cleanup` | After a start, each bucket counted as last scanned at its creation | The time is stored |
| A pass over each partition in which a device had missed a retirement, which under load is all | Coordinators kept only the partition | They keep the names, up to 32 MiB |

A durable queue of retirements would lose nothing at a restart, but adds an index entry on every holder to each overwrite. The garbage that now waits is that of
the last 5 to 10 minutes, for a day on a device of up to 17 million blobs.

**What still grows.** The survey after a crash reads the index entries of all objects of the node's partitions, because health needs that evidence.
`expiry` and `purge` start a pass over their buckets after each start; the backlog of transitions, which is in memory, depends on it.
The audit, the weekly survey and the comparison of records keep their schedules through a restart.
