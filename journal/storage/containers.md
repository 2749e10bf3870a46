# Containers for large blobs

## Problem

Each blob of 512 KiB or more had a file, and `Open` called `stat` on all of them. On an emulated hard disk with XFS, 204,800 files took 64 s,
which is 67 minutes for the 13 million of a full disk. Each file also cost a creation and two syncs: a cold PUT of 32 MiB made 150 disk accesses.

The lower bound of a start is one look at each file, because a missing one must be reported before its copies count as evidence.
So the number of files had to fall.

## Options

| Design | Verdict |
|---|---|
| Keep the files, and check them in the background | Not built. Every inventory would need a third state, "unchecked", and writes gain nothing |
| Put large blobs into the segments | Not built. It has the fewest mechanisms, but a commit of records would wait behind 16 MiB, compaction would copy terabytes, and a disk would have 250,000 segments |
| Containers with compaction, as in Haystack | Not built. It needs free space to free space, and at 1/3 garbage it copies 2 bytes for each one that it frees |
| Containers with holes | Built. The filesystem stays the allocator, as it was for the files. Space returns at once, without a copy |

Offsets have 32 bits in the existing location, so a container ends at 3.75 GiB. `benchmarks/harddisk.sh full_start` stores 13 million blobs
of 1 MiB, whose blocks are allocated but not written. From empty caches, that device opened in **0.68 s**, with 49 disk accesses (one run).
Its containers were new, so their inodes were adjacent. On an aged filesystem the bound is one seek for each of the 3,400 containers, or 24 s.
Containers that keep a few live blobs are never merged, so their number follows the bytes ever written, not the live ones. Neither was measured.

## What holes cost

An unlinked file stays readable while it is open, and its absence is visible in one `stat`. A hole has neither property.

- **A read can meet a hole** between its lookup and its transfer. The block checksums would fail, and quarantine the copy that has replaced it.
  So a read repeats its lookup afterwards. Locations are never reused, which makes that comparison exact.
- **An older index can name a hole.** If the flash returns to an earlier state, or the log is cut, a deleted blob is live again, and its container
  has the right size. One option was to punch only after both the index and the segments had the delete. Both need space, which a full disk lacks.
  Instead, the sequence of the last batch is overwritten in `hole-sequence` before each round of holes. A start that ends below it
  asks `SEEK_HOLE` about the live records.
- **A crash forgets the pending holes.** The first design scanned the index for them after each start. Comparing `st_blocks` with the live bytes
  limits that to the containers that have any.

## Migration

One pass in key order copies 8 MiB of files, commits their relocation, and so frees them. Key order also makes the extents of one object adjacent.
Fourteen nodes with 747 files were upgraded, killed during the pass, and started again under load. No file remained, and `verify` found every copy.
A full disk must read and write all its data at maintenance priority, and its starts stay slow until then.

## Flash

The device alone, on ext4 and a busy shared host. The two formats ran alternately, with 256 MiB for each run. Ranges cover all runs.

| Workload | Runs | Files: MiB/s; CPU µs per MiB | Containers |
|---|---|---|---|
| 1 MiB, 1 writer | 3 | 170 to 266; 2,152 to 2,919 | 313 to 401; 1,287 to 1,379 |
| 1 MiB, 16 writers | 10 | 763 to 1,906; 795 to 4,515 | 1,278 to 1,940; 478 to 809 |
| 4 MiB, 8 writers | 10 | 1,187 to 2,344; 457 to 924 | 1,234 to 2,208; 330 to 905 |
| Uncached reads of 1 MiB, 16 readers | 5 | 963 to 1,484; 1,259 to 1,828 | 1,066 to 1,449; 1,387 to 1,563 |
| Uncached reads of 4 MiB, 8 readers | 5 | 1,014 to 1,295; 1,304 to 1,457 | 990 to 1,517; 975 to 1,211 |

With three open containers instead of eight, writes of 4 MiB were 10% to 17% slower than files in three runs: a container is idle during its sync.
With eight, the difference is within the noise of this host.

[contiguous-large-transfers.md](contiguous-large-transfers.md) covers the placement of records on hard disks.
