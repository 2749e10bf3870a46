# The disk cost of transitions

**Roofline.** Each MB of objects is read once, written as 1.5 MB, and read again as 1.5 MB for the verification. At 200 MB/s that is 20 ms of disk time, or 50 MB/s for each disk.
The targets were half of that on an idle cluster, and at most 1.5 times the clients' p99 on a busy one.

All figures are single runs of `benchmarks/harddisk.sh transition transition-busy` with `KEY_COUNT=30000`: 14 disks and 56 objects of 32 MiB. The 32 cores had a load of 50 to 190, so
the counts are reliable and the times are not.

## Busy

| Change | p99 alone | p99 beside transitions |
|---|---|---|
| Client priority, with a pause after each chunk | 24 ms | 172 ms |
| Reads, writes and verification at maintenance priority, without whole runs or hedges, and an adaptive window | 24 ms, 45 ms | 38 ms, 39 ms |

That is 1.6 times the quiet baseline, a narrow miss. Transitions then move about 1 MB/s for each disk. A pause at the source cannot do this: with device classes, the source's node
knows nothing about the load of the disks that receive the fragments.

The window follows from the priority. A busy disk serves about 8 such requests a second, and the copies of 14 nodes would queue about 380 on each, far beyond the timeout of an extent.
So the bytes in transfer halve after a slow piece, down to one extent for each node. A threshold of 1 s was too low, because an idle disk holds a fragment for up to 300 ms while it waits for its run.

## Idle

| Change | Disk ms per MB | Read seeks per MB | Seconds |
|---|---|---|---|
| Start | 49 to 55 | 2.9 to 3.3 | 13 to 21 |
| Maintenance priority unless the node is idle | 53 | 3.0 | 17 |
| The verification reads a run of 4 MiB at once, one at a time on each disk | 51 to 53 | 2.6 to 3.1 | 16 to 27 |
| Internal updates do not count as client requests | 37 | 1.2 | 10 |

**Wrong guesses.** The reads of runs first gained nothing. The window's threshold and the decay of the warm-up's request rate were blamed, and changing them gained nothing either. A count of
the chosen priorities showed that the nodes of an idle cluster were busy. The coordinator confirms each internal update with an `Access`, and the voters counted that probe as a client's. So
each anchor slowed the next transition. The gain of the last row needs the row above it, and the two were not measured apart.

At 37 ms the disks could move 27 MB/s each, 54% of the roofline. The run reached 13 MB/s, or 26%, because only 4 objects fall to each node, and the disks idle during the last of them.
A longer backlog was not measured. What remains is 1.4 flushes per MB: the fragments of one object reach a disk too far apart to share a write.

## Reads afterwards

| 32 MiB, cold | Seeks per GET |
|---|---|
| Transitioned single upload | 11.6 |
| Transitioned parts of 8 MiB | 14.3 |
| Parts of 8 MiB in a cold bucket | 11.5 |

Each part has an anchor key of its own, and a disk forms runs by key. So the run of an anchored blob ignores the blob ID in its key. Otherwise such a GET would need 32 seeks, by calculation.
