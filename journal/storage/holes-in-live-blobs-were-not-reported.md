# Holes in live blobs were not reported

**Found by** a model tester.

**Symptom.** A device whose containers had lost their blocks, but kept their sizes, started without a loss. The health was `ok` without those copies.

**Cause.** `Open` looked for holes only if `hole-sequence` was ahead of the log. That also misses the return of a flash after an older image of it has run and freed records.

**Fix.** It also checks each container that has fewer blocks than its live records, or so many more that they could hide missing ones. A hole at the label, or one of 68 KiB, loses the record.

**Rejected.** Treating every hole as a loss, or as a reason to read the blob. The documented sparse copy makes holes of up to 64 KiB in unencrypted blobs of zeros, and each start would find them again.

**Cost.** A start scans the record list of the containers that were open, and of all of them on a filesystem that compresses.

**Test.** `TestOpenReportsHoleInLiveRecord`.
