# Small cold objects

## Problem

Cold objects are 30% of the archive's operations and over half of its CPU. A small cold GET made 5 probes, which already returned
data fragments 0 to 4, and then 3 fragment requests: 8 calls, 8 disk reads and two round trips. A cold PUT makes 17 calls.
In a profile of PUTs the client and the handlers of `blob` took 10%. The rest was the transport and the commits, so only fewer calls matter.

All runs have 14 nodes on one busy 32-core machine, cold objects of 4 to 64 KiB and 128 connections, and last 2 to 4 s. Figures are µs of
server CPU for each operation. Two runs of one binary differed by up to 28%, so only large differences mean anything.

## GET: where to keep the unencoded bytes

| 20,000 keys | PUT | Uniform GET | Archive mix, Zipf | MiB committed |
|---|---|---|---|---|
| Fragments only | 2,412 | 991 | 1,286 | 746 |
| **A plain copy in the memory of the first primary** (two runs) | 2,108; 2,691 | 492; 576 | 843; 1,053 | 747 |
| A plain copy on disk, behind that primary's fragment (`bb39f5a`) | 2,707 | 677 | 1,168 | 1,169 |

Those keys fit in memory, and an archive does not. So a later commit was built three times, with 10,000 keys (225 MiB).
Each cell is the median (worst) of three alternating runs.

| Cache of each node | PUT | Uniform GET | Archive mix, Zipf |
|---|---|---|---|
| No plain copies | 2,005 (2,201) | 573 (665) | 847 (992) |
| 128 MiB, which holds all data | 2,134 (2,218) | 342 (371) | 780 (831) |
| 1 MiB, which holds 6% | 2,103 (2,236) | 614 (659) | 855 (935) |

Within each round, the large cache changed the cost of a GET by -38% to -47%, of the mix by -3% to -16% and of a PUT by -2% to +8%.
The rate of GETs rose by 74% to 78%, and that of the mix by 14% to 25%. The small cache changed the cost of a GET by -1% to +10%.

The copy on disk would also serve objects that
nobody has read lately with one seek instead of 8, which this machine cannot show. But it adds 57% to the space and the written
bytes of small cold objects, which removes most of the reason to make them cold. It would suit a policy of its own.

- **The PUT fills the cache.** The mix reads a version 3.6 times, and admission at the second miss would leave 1.6 hits at most.
- **Entries are keyed by blob ID,** and the coordinator evicts the blobs that it retires. With one entry for each object key, an upload
  would displace the current version before its own record is chosen, so the most popular keys would miss.
- **After a miss the other fragments cost 7 calls instead of 3,** unless the other four probes return theirs, which a hit wastes.
  Each gateway selects by its recent hit rate. The threshold of 2/3 comes from estimates (25 µs for a fragment in a probe, 70 µs in a call), not from a sweep.

## The gateway's cache cannot do this job

With 3.6 reads of a version over G gateways, a gateway can hit at most 3.6 / (G + 3.6) of its reads: 20% with 14 gateways and
1.5% with 240, at any capacity. The direct-mapped cache copied every new version of a popular key for those hits. It now uses `lru`,
and admits a version at its second miss. The figures are those of the cache alone, with 16 MiB and 100,000 Zipf keys.

| | Direct-mapped: hits; µs; bytes allocated for each GET | LRU |
|---|---|---|
| No writes | 49%; 1.1 to 1.6; 3,700 | 55%; 0.5 to 0.6; 640 |
| 4 writes for each read of this gateway, as with 14 gateways | 11%; 3.7 to 4.1; 14,100 | 2%; 0.8 to 1.2; 2,300 |

In the second row the lost hits should cost about what the copies did. That was not measured on a cluster.

## PUT: fragments in the Accepts (rejected)

The five record primaries each get a put and then an Accept. If the Accept carried the fragment, a PUT would need 12 calls and commits
instead of 17. The other 7 fragments must still be durable first, so no round trip is saved.

A new coordinator that finds such a record must either read its blob, from 8 fragments, or find a quorum without the record. The table
counts the states in which it can do neither, over all sets of primaries that hold the record and all sets of failed devices among the 12.

| Fragments that travel in Accepts | Up to 2 failed | 3 failed (of 6,435) | 4 failed (of 13,975) |
|---|---|---|---|
| 0 | 0 | 0 | 0 |
| 1 | 0 | 0 | 1,985 |
| 2 | 0 | 70 | 3,645 |
| 5 | 0 | 620 | 6,980 |

For example, primaries 0 to 2 accept, the coordinator's process restarts, and voters 5 to 7 fail: 7 fragments are left, and 3 voters lack the record.
The key then blocks the partition's checkpoints and recoveries. The loss of a zone causes exactly such correlated failures during writes.
This was an enumeration of states, and the protocol model was not extended.

| Other option, not built | Consequence |
|---|---|
| Send the 7 puts together with the Accepts | Saves the round trip, but a quorum can hold a record that has 5 fragments, and the previous record is overwritten. |
| Also put the whole object in every Accept, as for a hot one | Safe, and saves the round trip. It writes 6.5 times the object, and five more removals follow. |
| Let only all five primaries choose such a record, and only if all five hold its predecessor | Any primary without the record then proves that it was not chosen, and otherwise 8 fragments survive. It changes the recovery rule, and needs the model. This is the one to try next. |
| Go on as soon as 8 data and 2 parity fragments are durable | Waits for about 13 devices instead of 17. The receipts no longer show every copy, so each write needs a survey. |

## Space

A fragment's header took 148 bytes, in the log and again in the index. Varints (header format 2) make it about 122, and that of a replica
34 instead of 60. That is 2% to 4% of a 4 KiB cold object, by arithmetic. Of the rest, 96 bytes are the digests of all 12 fragments.
They stay, because they let a node check any single fragment against the record.

## 8 MiB GET and multipart PUT (unchanged)

| Profile of 4 nodes | Kernel | AES-GCM | MD5 | Copies in Go | Checksums and parity |
|---|---|---|---|---|---|
| GET, 24 ms | 47% | 23% | | 10% | 3% |
| Upload of 4 parts, 287 ms | 31% | 12% | 25% | 9% | 6% |

The gateways' read cache was on, with 128 uniform keys. No change within `blob` could gain more than a few percent.
