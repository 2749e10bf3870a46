# An unreadable sector of `hole-sequence` failed every start

**Found by** a model tester.

**Symptom.** `Open` failed with `write hole-sequence: input/output error`. On a running device, the next delete of a large object took it offline.

**Cause.** The file was overwritten with 16 bytes through the page cache, so the kernel first read the bad block.

**Fix.** The write covers the whole block, which the disk then remaps. Every release reads only the first 16 bytes.

**Cost.** The file grows once to 4 KiB, which needs free space only on a filesystem with smaller blocks or inline data.

**Test.** `TestBadBlockOfHoleSequenceIsOverwritten`.
