# The audit reads a hard disk in physical order

## Problem

In key order, each copy costs a seek: 1 MB per busy second for small copies, and 60 to 130 for large ones. The roofline is 200.

## Finding the order

Sorting the index by location needs either memory for 14 million keys per disk, or hundreds of scans per pass. Neither was built. The frames of a segment and
the labels of a container name their blobs, so the audit takes the keys from the bytes that it reads anyway, and asks the index which are live.
After any damage, one scan of the index lists the rest of that file.

The pass follows the log to its end. A bound fixed at the start would let compaction move a blob out of every pass. Flash keeps the key order.

## Measurements

`benchmarks/harddisk.sh audit-small audit-large`, about 270 MB per disk, without clients, single runs on a busy machine.

| MB per busy second | 4 to 64 KiB | 32 MiB |
|---|---|---|
| One read of 6 MiB per page | 121 | 142 |
| Also five adjacent pages per step | 123 | 147 |
| Also one request of 512 KiB at a time | 178 | 181 |

The wrong guess was that the seeks lay between the pages. Most were inside one: the kernel splits a large direct read, and the
pieces apparently reach the emulator out of order. A real disk may reorder them itself. Small requests also let a client's read pass, at the price of a seek back.
About half of the remaining accesses are writes and probes. The rate under load was not measured. A pass over 16 TB takes a calculated 25 busy hours.

## Compaction

With a separate index, compaction reads 4 MiB instead of 256 KiB, and the log writes its output in 4 MiB. Its rate was not measured.

`indexScheduler` was suspected of allowing one compaction of the index. It forwards Pebble's limit, which rises from one to three with the backlog.
Only its comment was wrong.

## Garbage scan

The `sweep` of a device with about 36,000 small fragments took about 9 s, near its throttle of 4,700 blobs per second per node. A full disk with 1.2 million
small copies and at most 13 million others then takes a calculated 5 to 60 minutes, and a node with 24 disks 2 to 24 hours.
The 80 s around that scan had 123 read seeks per disk, whose source was not identified.
