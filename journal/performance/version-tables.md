# Version tables: one voter reads

**Problem.** On full nodes, index lookups had 31% of a node's profile, and a GET took 4.8 disk reads. Each of three or five voters read the record, and so did each voter of an overwrite.
The record filter saved the reads of new keys only after about 50 minutes of the archive's traffic, because lookups paced its scan.

## What a voter keeps in memory

| Option | Bytes per record | Result |
|---|---|---|
| [Only the keys that changed above the checkpoint](uncached-reads.md) | Under 1 | Built earlier, and [removed](../protocol/silently-older-records.md): a silently older record was returned. |
| A 32-bit fingerprint, a 32-bit hash of the version, and those recent keys | 8 | Prototyped. It outvotes an older record unless the two hashes collide, so a collision can give a wrong answer. It needs the list of recent keys, and a rule that compares the voters' checkpoints. |
| **A 32-bit fingerprint and the exact version (chosen)** | 12.5 after a scan, 13.0 after insertions | An omitted vote is the voter's real vote, or that of another key, which confirms nothing. No list and no rule about checkpoints is needed, and probes need no new field. |
| The exact version in 32 bits | 8 | Not built. A node numbers the proposals of all its partitions together, so the sequence numbers of one partition are sparse. |

A version is an index into the replica's ballots and 32 bits of its sequence number. The entries are sorted, in chunks of at most 256, because one array would move 6 MB for each insertion at a million records.
18 million records take 214 to 223 MiB. The filter's eighth of `index_memory_bytes` was too small, so the tables get what the caches leave. On a node with more than eight devices that takes up to an eighth from the block cache.

**The table changes when a commit has finished,** so a refused commit needs no rollback. That alone would be wrong: the store shows a record before the callback runs, so one read could return it and a later one miss it.
A fingerprint with a commit in progress is therefore unknown.

**After a silent change on the disk,** the table can keep an entry that no record has. Discarding the table on a mismatch was rejected, because a lost record looks like a collision.
Instead a fingerprint with two entries is unknown, and an omitted vote never supplies a record. The surplus entry then costs lookups of that key until the next start.

## Gains

`dense-rate` with removals paused, for 14 s on an idle machine with 32 vCPUs. Each pair alternated three times. No request failed.

| Change | Node CPU µs per operation, before | After | Disk reads per GET | p99 of all operations, ms |
|---|---|---|---|---|
| The table in place of the filter (`25cee59b`) | 2,028; 1,973; 1,909 | 1,925; 1,932; 1,864 | 3.72 to 3.71 | 10, 8.4, 7.5 to 9.2, 7.7, 7.7 |
| One reader, and predecessors in Accepts (`b3fe45f6`) | 2,047; 1,971; 2,007 | 1,702; 1,719; 1,735 | 3.71 to 1.45 | 12.5, 23, 10.2 to 8.3, 6.4, 6.5 |

The first row is within the noise. The two parts of the second row were not timed separately.

| Record lookups on all nodes | Before: hot; cold | After |
|---|---|---|
| GET or HEAD | 3; 5 | 1 |
| Overwrite or DELETE of a checkpointed key | 4; 6 | 1 |
| PUT of a new key | 0 once the filter was complete | 0 |

With collection, 10 s with 52,000 GETs had 101 to 169 fetches of an omitted record, and at most 6 repeated probes. Those counts include background reads.

**Cached keys lose nothing.** `archive` with 10,000 keys and 64 connections, on 4 cores of a shared machine, took 952, 890 and 1,136 µs per operation before both changes, and 897, 863 and 958 after.

**A start.** A node with 1.5 million records voted after 0.6 s with the tables, and after 0.6 and 0.7 s without. Its tables took 17.8 MiB.

| Scan | Time per record | For 18 million, by proportion |
|---|---|---|
| Alone, from the page cache: 2 million records | 2.6 µs, with 1.5 µs of CPU time | 47 s |
| In that node, beside the survey that follows a crash, with its files evicted twice a second and 4 cores for 5 nodes | 12 to 13 µs | 4 minutes |

The latency of clients during the scan was not measured.

## What remains

- **1.45 disk reads per GET, against a target of 1.3.** The source reads the record and then the blob's index entry, and the coordinator reads the record of each overwrite.
- **86% of the CPU time, against a target of 40%.** Most of the rest goes to waking threads, which [batching](batching-of-uncached-reads.md#a-threshold-of-1400) reduces.

**Wrong guesses.**

- That voters other than the source look up blobs. They do so only when a cold blob has no plain copy, and the gateway then needs their fragments.
- That the simulated store could decide from a value's hash whether it is cached. Encrypted values differ between runs, and a seed no longer replayed.
