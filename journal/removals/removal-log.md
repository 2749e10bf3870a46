# The removals log by time and size

## Problem

The routine log of a device had 1,024 slots, and each commit took one however few entries it had. At 150 requests a second it forgot
a deleted object in about two minutes, and did not say so.

## Options

| Option | Verdict |
|---|---|
| More slots | Bounds neither bytes nor age: a slot has 100 bytes to 4 KiB. |
| Keys by time | The size needs a scan at each start, and a clock error reorders the log. |
| Files beside the index | An entry would no longer commit with its removal. |
| Keys by byte offset | Chosen. The size is the difference of two keys, and a query reads windows from the newest. |

The numbered slots of 20e8039 sort before all offsets, so they are the oldest part of the log and need no migration.

By estimate, an overwrite leaves 6 entries of 130 bytes. The routine class of 512 MiB thus holds 4 million entries on each device: about
6 hours at 150 overwrites a second on five devices. A query that matches little reads all of it; that was not measured at the full size.
