# The write-ahead log moves to the index's disk

## Problem

On 14 emulated hard disks, the 90:25 mix at 30% cold cost 1.54 flushes and 1.55 write accesses per operation: 9 of its 13.6 busy ms.
Its roofline is the transfer of 13 KiB, 0.07 ms.

## Options

| Option | Result |
|---|---|
| Move the ring of 8 MiB, and nothing else | Not built. Each write of 1 MiB and each idle second would cost two seeks: one for the data, one for the filesystem's journal |
| A ring of 32 MiB, no copy after an idle second, and every frame through the ring (5bce0a6f) | **Chosen.** 0.01 flushes and write accesses per operation, and 13 instead of 31 KiB written |
| A ring of 64 MiB | Not built. It saves a calculated 0.03 ms per operation, and a write of 8 MiB delays reads by over 50 ms |
| Segments filled with zeros in advance, which need no journal commit | Not built. It doubles the bytes to save one seek in 4 MiB |

The file is inside `index/`, so every procedure that moves or empties an index takes the log with it. A file there always
takes precedence, which makes its rename the commit point of the migration.

## One disk lost or reverted

Frames now exist that only the flash holds, so a reverted flash loses acknowledged writes. A header now follows each frame that skips
the ring. Two frames that the ring does not know then prove the reversion. With fewer, the device equals an old copy
of both disks, which the log positions at the controllers and peers detect.

A mutant without the directory sync in `removeFormerFile` survived the crash tests, probably because Pebble syncs that directory as it opens. The sync
stays, because Pebble's writes are deferred on a full filesystem. `TestRemovalOfFormerWALIsDurableAfterItsSuccessor` now catches it.

The disk probe no longer writes to the hard disk. It removes an absent file, which should wait for a frozen filesystem. No test covers that.
