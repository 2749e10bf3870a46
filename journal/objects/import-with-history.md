# An import remembers deletions, not a position

Three migration tools each copied 3 of 6 versions, and reset all dates and version IDs. The S3 API cannot state either, so the copy must happen inside the store.
The goals: keep every identity, repeat for the cut-over without reviving anything, fence a paused importer, and be twice as fast as rclone on small objects.

## What a repetition must not write

Only the last option was built.

| Option | Verdict |
|---|---|
| Copy what the listing here lacks | Revives every deletion. |
| Keep tombstones for a retention | A later repetition revives. |
| Exempt the bucket's tombstones from reclamation | Checkpoints, moves and recoveries all assume that an old tombstone equals absence. |
| A watermark for each key, as the design study proposed | Needs a total order that only grows. Dates tie, the watermark's version can vanish at the source, and a version that appears below it would silently count as deleted. |
| **The set of deleted identities, in the record** | Exact, and independent of order. Beyond 256 entries the oldest fold into a date, which errs towards not writing. |

A record with such a mark is simply live, so no protocol rule changed. The price is one small record for each deleted key until the import is finished, and that a finished
import never reopens: its marks are gone.

The first design covered only versions that had arrived. Without versioning that is too little: the source overwrites a key, a client then deletes it here, and the next run
brings the overwrite, which no mark names. So a DELETE of the null version also stores its time. That is the only rule that compares the clocks of both sides.

## The fence

A lease for the importer would be checked long before the commit. The commit itself checks two numbers instead: the run in the catalog, and a counter of the key's imports.
The counter makes "this version is absent", which may need pages that the coordinator cannot read, a fact that still holds. The writes carry a catalog revision like
a client's, so the barrier of a restricting change ends a run with no mechanism of its own. Everything above that is untrusted, and a batch may run twice.

## Identity

The source's date becomes the version's timestamp, so ages, order among client writes, and the IDs of another ringstore need nothing more. Versions of one millisecond get
consecutive microseconds, and the descriptor keeps the true date. A foreign ID is resolved to the timestamp by a read before the command, so commands and pages are unchanged.

Review found a flaw in that. With a nonce of 0, a version could get the timestamp of a deleted one of the same millisecond, and a delayed DELETE would have removed it.
The nonce is now a hash of the identity.

## Wrong guesses

- `AWS_CA_BUNDLE` seemed the natural source of a private authority. On the first machine it named the system's 223 kB bundle, which no catalog entry holds. It is now a flag.
- Counting a version as failed after some retries turns an outage of the source into a million failures. Retrying forever lets one corrupt object block the run.
  A version now fails only if the source lists its key meanwhile.
- The AWS SDK returns versions and delete markers in two arrays, and equal dates then lose their order. The element order is read from the same response.

## Speed

The floor is one GET at the source and one commit for each object. The import adds one quorum read. rclone adds a PUT through HTTP with its signature, and by default two HEADs.

`benchmarks/import.sh /dev/shm`: 20,000 objects of 4 KiB, MinIO and 5 nodes on one 32-core machine, alternately. Other work kept the load average at 170-216, so the times are noisy.

| Seconds | 1 | 2 | 3 |
|---|---|---|---|
| `ringstore import` | 8.5 | 7.4 | 7.8 |
| rclone, 64 transfers | 22.4 | 26.4 | 23.6 |
| rclone, 256 transfers, without its checks | 14.5 | 15.3 | 21.4 |
| rclone with its defaults, once | 42.5 | | |

An earlier series, with 10,000 objects, the cluster on a disk and a load average of 90, was closer: 3.1, 4.3 and 2.2 s against 7.3, 5.8 and 5.5 s with 64 transfers, and 7.1, 5.8 and 3.2 s without checks.
CPU time is steadier. For each object MinIO took 0.8-0.9 ms and the cluster 1.1-1.2 ms during an import. With rclone they took 0.8-1.0 ms and 0.8-1.5 ms, and rclone itself 1.8-2.5 ms.
So on one saturated machine the lead over the fastest rclone is about 1.9 times, and the source is 40% of what remains. Nothing was tuned further. On separate machines
the import's client work is spread over the nodes, which was not measured.

## A second site

`object.KeyImport` is meant for a replicator too. That needs one more command, which adds an identity to the mark and removes the version if it is present, and a way
to drop the mark of a key once the source can no longer send it.
