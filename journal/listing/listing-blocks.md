# A listing shard is a log and sorted blocks

## Problem

Each name was one replicated record. That cost a PUT four more index lookups and three more records with their change entries.
With ascending names all of that fell on one partition, and so did its checkpoints, recoveries and erasures. A bucket stalled at
9.2 million objects, and refused writes for 56 s without a fault.

## Options

| Option | Verdict |
|---|---|
| Spread a range over several partitions by hash | Keeps the cost, and multiplies that of a page. Not built. |
| Blocks that are updated in place | A random name rewrites 16 KiB. Not built. |
| A log, a memtable, and immutable blocks | No lookup per write, and one record per batch. Chosen. |

## Result

5 nodes on one 32-core machine, 300,000 PUTs of 64 bytes, three alternating runs. Both builds are commit `a2a97cb` outside `internal/listing`.

| | One record per name | Log and blocks |
|---|---|---|
| Sequential: PUT/s | 25,400; 26,100; 30,000 | 33,800; 28,000; 36,400 |
| Sequential: server CPU per PUT, µs | 784; 747; 689 | 613; 651; 567 |
| Sequential: committed bytes per PUT, median | 3,452 | 2,894 |
| Random: PUT/s | 21,500; 23,300; 23,400 | 21,700; 29,600; 30,700 |
| Random: server CPU per PUT, µs | 874; 801; 806 | 794; 667; 662 |
| Random: committed bytes per PUT, median | 3,563 | 3,671 |

Random names commit 3% more bytes, because compactions rewrite most blocks. Full shards rewrite more than these growing ones did. Random
writes to more shards than a node keeps in memory were not measured.

## Changes on the way

- Records first had unique keys. By calculation, overwrites at 20,000 PUT/s would leave 120 million tombstones within the retention
  of 7 days, and an earlier reclaim would fence uploads. Records now reuse slots, and a stamp tells a reader that a slot has changed.
- 1,000 common prefixes read 550 blocks: p50 12.8 ms, p99 27 ms. With the prefixes in the directory it is 2.7 and 7.7 ms.
- A page after mass deletes passed the tombstones of the memtable: 12.7 and 28 ms. Such scans now start a compaction: 4.6 and 18 ms.
  Those two runs had 2 and 1.3 million objects, so the comparison is rough.

## A slow disk under the shard

The guess was that a page waited for the coordinator's own disk in `Confirm`. It no longer calls that. Yet with 100 ms added to each sync of the shard's
node, the p99 of hot LIST rose from 46 to 365 ms, and that of hot PUT from 50 to 162 ms, while cold PUT went from 78 to only 88 ms.

A coordinator's disk gives a third of its hot replies. That doubled the mean latency that a slow device is compared with, so at write latencies of 20 ms
the disk did not count as slow, and no handoff replaced it. `TestHedgeDetectsSlowDeviceWithThirdOfReplies` reproduces that.

The fixes were measured on 8 cores of a busy machine: 5 nodes, 12 ms added to every sync, and 100 ms more on the shard's node. Without the slow disk, the p99 was 58 ms for PUT and 69 ms for LIST.

| Three runs of 8 s | p99 of PUT, ms | p99 of LIST, ms |
|---|---|---|
| Before | 182; 197; 424 | 469; 348; 635 |
| The mean moves by bounded steps in both directions | 106; 117; 115 | 397; 167; 167 |
| Also, a slow device stays so down to half the threshold | 68; 73; 90 | 123; 112; 140 |

## Common prefixes that span shards

On separate machines, a delimiter over 18 prefixes with 32 million keys took 50 ms, because it asked every shard in four rounds. The boundaries show which
shards lie within one prefix, so the client now asks only the others, in one round. The time was not measured by itself.
