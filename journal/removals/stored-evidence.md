# Garbage is freed with the evidence that trashed it

## The problem

Each of an object's 5.7 holders read its record twice: from one primary to trash the copy, and from a quorum to free it. The second step alone made 24 record reads for
an object at 30% cold. After its tombstone had been reclaimed, it also raised a fence, which wrote a new tombstone.

## The argument

A chosen record that excludes a blob is followed only by records that exclude it. Three things break that order, and each makes the holder read again:

- A rebuild can make an older record current. The stored version must be of the rebuild's epoch or later, and the rebuild finished, both at the trashing and at the freeing.
- A restore of the controllers can lose a rebuild order. The entry stores the catalog's lineage.
- The blob of an anchor is kept while its object references it, and that object is in another partition. The first design missed this; reading `ListRetainedBlobs` showed it.

The evidence is written in the batch that trashes the copy, and reaches the removal through the node's own plan, never through the daemon's request.
The permit, the pause, the retention and the log entry are unchanged. The second read was also a second chance after a wrong first one. The simulation's oracle has always
treated a referenced copy in the trash as a violation, so it never relied on that.

## Options

| Option | Result |
|---|---|
| **Store the record's version in the trash entry** | Chosen. A move does not void it. |
| Store the placement epoch | Rejected: every move would repeat the reads, and a record from before a rebuild, read from a returning disk, would pass. |
| Also skip the index seek before the freeing | Not built. The seek is 12% of the blob stages. It ties the evidence to that very trashing, counts each copy once, and keeps the first read of the entry out of the commit that client writes share. |
| Send the evidence with the coordinator's list of retired blobs | Not built. It would save the remaining read, about 10% of the blob stages, but the coordinator would have to read the key's pages and manifests. |

Emptying the trash of a record also names its blobs now. Before, each holder scanned the key, which was 7% of the blob stages.

## What it gains

`benchmarks/run.sh replacement`, 100,000 objects, 30% cold, 14 nodes on 4 cores of a busy shared machine, alternating with the parent. CPU in µs per object:

| Stage | Before | After |
|---|---|---|
| Trashing | 284; 275; 277 | 258; 237; 195 |
| Freeing | 291; 240; 273 | 180; 180; 162 |
| Total | 575; 515; 550 | 438; 417; 357 |

The change does not touch the trashing of a replaced blob, so the difference in that row is noise or a spill-over, and only the freeing is its gain.
One run while the machine was quieter gave 152 and 153, or 305 in total. The target of 300 is not shown.
What remains is two seeks, two index writes and two log entries for each copy, and their compaction.

## Failures

Two mutants survived at first. The test of a rebuild had left its order open, so the other half of the rule masked the comparison of epochs.
The selected tests freed no surplus copy through the node's plan after a primary had lost its own.
