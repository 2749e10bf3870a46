# The audit follows a period, disk by disk

## Problem

The audit had a quarter of the daemon's 128 MiB/s, and read one disk of a node at a time. By arithmetic a node of 400 TB needed 140 days,
and nothing reported how old the last audit was.

## Options

| Option | Objection |
|---|---|
| A higher byte limit | Right for one node size only. With one read at a time, 24 hard disks still share about 100 reads per second. |
| Read as fast as the I/O scheduler allows | An idle disk never rests. |
| Equal time for each partition | Hot and cold partitions differ in size by any factor, so the rate would too. |
| Keep the bytes read in proportion to the elapsed part of the period | Needs the total, which the used bytes of the device bound from above. |

## Choice

The last, for all disks at once, planned for three quarters of `audit-period` (30 days): 8.2 MB/s on a disk of 16 TB. The schedule is a
function of the stored start time and byte count, so a pass catches up after any outage without further state. A minimum rate keeps
small devices from taking weeks; it counts 16 KiB for each seek, and so is 16 reads per second.

## Wrong guess

A pass first took its schedule from the moment at which it began. After a month without a daemon, the device would then have stayed
overdue for another 22 days. A late pass now has the schedule of a punctual one.

The pace is tested on the simulation's clock. No pass over a large real disk has been timed.
