# Recovery of a lost index

## Problem and roofline

One flash drive holds the indexes of up to 24 hard disks. Its loss made the node rebuild 384 TB, for which the others read 8 times as much.

A copy may count only once it is verified, so every design reads the whole disk: 22 hours for 16 TB at 200 MB/s, on all disks at once.
Reading only the labels gains nothing, because a seek to the next one takes 7 ms and passing a record of 1 MiB takes 5.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A table of labels at the end of each container, and verification on demand | The device starts in minutes, but needs a third state of a copy in every survey and removal. Redundancy returns no earlier, and the reads are no longer sequential. |
| The device starts empty, and imports in the background | Repair would copy the same blobs to a disk that is still full of them. |
| `Open` recovers by itself | An opening of 22 hours blocks a reload, and has no progress output. |
| **A command for a stopped device** | Chosen. To the cluster the node is down, and then an old disk without records. No message or rule changes. The operator must raise `repair-after` and `node-out-after` meanwhile. |

## What the code showed

- **Segments did not identify their blobs.** A relocation logged the key and the old location, but not the header, which has the digests. It now logs the header on hard disks.
  Those bytes must count as live: a fragment of 512 bytes would otherwise leave its new segment 16% sparse, and a full device compacts from 3%. So the location holds their number.
- **Indexing one location twice frees it.** The applier takes a put that changes nothing for a discarded record, and punches its hole. So a flush holds whole files together with the cursor.
- **The entries are not logged.** Frames for 13 million blobs would need 3 GB on a disk that may be full, and the index is primary data anyway.
- **Deleted copies cannot be excluded.** The first test expected that, and failed in one run of three: compaction can remove the segment with a delete before that with its put,
  or log a relocation after the delete. Logging deletes again would cost every compaction. Such a copy is what an old disk holds too, and the simulation covers it.

## Measurement

One run on an emulated disk with XFS, after half of 60 objects of 32 MiB were deleted: 252 MB of live copies took 1.58 busy seconds, or 160 MB/s. Without any daemon, `verify` then found no degraded object.
The deletes had freed 1,540 MiB in the 14 containers, all of which kept live records. That matches the deleted objects, as far as their mix of hot and cold follows from the sizes.

## Two ways to destroy an intact index

An independent test found both. Each cost a device its records and votes, although its index was whole.

- **A marker file permitted the removal of `index`** while the empty index was created. It stayed if the hard disk refused the first segment, and no later `Open` or format removed it.
  So a later run, which should have printed `unchanged`, deleted whichever index was there by then. Removing the marker in `Open` would have missed a restored index that was not opened yet.
  The empty index is now created in `index.pending` and renamed, and the command never removes `index`.
- **An `index_directory` that was added without moving the index** looks like a lost one. The recovery made the device refuse the index that was still inside `directory`.
  An operator who did that on every host would have lost all records. The command now refuses.
